//! Violations, and counts of what was checked.

use std::collections::BTreeMap;
use std::fmt;

const PRINTED_VIOLATION_COUNT: usize = 3;

/// docs/verification.md states the rules of each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Guarantee {
    Integrity,
    Freshness,
    Atomicity,
    Durability,
    Validators,
    Completion,
    FreshSessions,
    SequenceNumbers,
    Offload,
    Recovery,
}

#[derive(Default)]
pub struct Report {
    pub violations: BTreeMap<Guarantee, Vec<String>>,
    /// Shows that a history without violations exercised the rules.
    pub counts: BTreeMap<String, u64>,
}

impl Report {
    pub(crate) fn add_violation(&mut self, guarantee: Guarantee, description: String) {
        self.violations
            .entry(guarantee)
            .or_default()
            .push(description);
    }

    pub(crate) fn add_count(&mut self, name: impl Into<String>, count: u64) {
        *self.counts.entry(name.into()).or_default() += count;
    }

    pub(crate) fn record_maximum(&mut self, name: &str, value: u64) {
        let maximum = self.counts.entry(name.into()).or_default();
        *maximum = value.max(*maximum);
    }

    /// Prints the report, and fails if it has a violation.
    pub fn print_verdict(&self) -> anyhow::Result<()> {
        print!("{self}");
        anyhow::ensure!(
            self.violations.is_empty(),
            "the history violates {:?}",
            self.violations.keys()
        );
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for (name, count) in &self.counts {
            writeln!(formatter, "{count:>14}  {name}")?;
        }
        for (guarantee, descriptions) in &self.violations {
            writeln!(
                formatter,
                "VIOLATED {guarantee:?}: {} times",
                descriptions.len()
            )?;
            for description in descriptions.iter().take(PRINTED_VIOLATION_COUNT) {
                writeln!(formatter, "  {description}")?;
            }
        }
        let violation_count: usize = self.violations.values().map(Vec::len).sum();
        writeln!(formatter, "{violation_count:>14}  violations")
    }
}
