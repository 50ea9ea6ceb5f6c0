//! Prints the result of each check and counts the problems.

use std::fmt::Display;

pub enum Severity {
    Ok,
    Warning,
    Failure,
}

#[derive(Default)]
pub struct Findings {
    warning_count: usize,
    failure_count: usize,
}

impl Findings {
    pub fn report(&mut self, severity: Severity, subject: &str, message: impl Display) {
        let label = match severity {
            Severity::Ok => "ok",
            Severity::Warning => {
                self.warning_count += 1;
                "WARN"
            }
            Severity::Failure => {
                self.failure_count += 1;
                "FAIL"
            }
        };
        print_outcome!("{label:4}  {subject}: {message:#}");
    }

    /// Fails if any check failed.
    pub fn conclude(self) -> anyhow::Result<()> {
        let Self {
            warning_count,
            failure_count,
        } = self;
        anyhow::ensure!(
            failure_count == 0,
            "failed checks: {failure_count}, warnings: {warning_count}"
        );
        print_outcome!("No check failed (warnings: {warning_count}).");
        Ok(())
    }
}
