//! Violations, and counts of what was checked.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

const PRINTED_VIOLATION_COUNT: usize = 3;

/// docs/verification.md states the rules of each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Guarantee {
    Integrity,
    Freshness,
    Atomicity,
    Durability,
    Validators,
    Immutability,
    Completion,
    Continuity,
    FreshSessions,
    SequenceNumbers,
    Offload,
    Refusals,
    Revocation,
    Recovery,
    Settings,
    Redirects,
    Takeover,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Violations {
    count: u64,
    first_descriptions: Vec<String>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Report {
    pub violations: BTreeMap<Guarantee, Violations>,
    /// Shows that a history without violations exercised the rules.
    pub counts: BTreeMap<String, u64>,
}

impl Report {
    pub(crate) fn add_violation(&mut self, guarantee: Guarantee, description: String) {
        self.add_violations(guarantee, 1, &[description]);
    }

    fn add_violations(&mut self, guarantee: Guarantee, count: u64, descriptions: &[String]) {
        let violations = self.violations.entry(guarantee).or_default();
        violations.count += count;
        violations
            .first_descriptions
            .extend_from_slice(descriptions);
        violations
            .first_descriptions
            .truncate(PRINTED_VIOLATION_COUNT);
    }

    /// Sums the counts, so `other` must have no maximum.
    pub(crate) fn add_report(&mut self, other: &Self) {
        for (guarantee, violations) in &other.violations {
            self.add_violations(*guarantee, violations.count, &violations.first_descriptions);
        }
        for (name, count) in &other.counts {
            self.add_count(name, *count);
        }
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
        for (guarantee, violations) in &self.violations {
            writeln!(
                formatter,
                "VIOLATED {guarantee:?}: {} times",
                violations.count
            )?;
            for description in &violations.first_descriptions {
                writeln!(formatter, "  {description}")?;
            }
        }
        let violation_count: u64 = self.violations.values().map(|entry| entry.count).sum();
        writeln!(formatter, "{violation_count:>14}  violations")
    }
}
