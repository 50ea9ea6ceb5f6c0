//! Checks that writes and responses fit one sequence of generations, in real-time order.
//!
//! Generations are numbered, so linearizability needs no search. Taken in order of request time,
//! each response gets the oldest generation that explains it and is no older than anything observed
//! before its request. No other choice leaves later responses more freedom.

use std::collections::{BTreeMap, BTreeSet};

use crate::history::{Event, Exchange, Response, WriteOutcome};
use crate::model::{Model, get_last_modified};
use crate::{Guarantee, Report};

/// The highest generation, or version of the settings, recorded up to each time.
#[derive(Clone, Default)]
pub struct Timeline(BTreeMap<u64, u64>);

impl Timeline {
    pub fn get_generation(&self, time: u64) -> u64 {
        self.0
            .range(..=time)
            .next_back()
            .map_or(0, |entry| *entry.1)
    }

    pub fn record_generation(&mut self, time: u64, generation: u64) {
        if generation > self.get_generation(time) {
            while let Some((&later_time, &later_generation)) = self.0.range(time..).next()
                && later_generation <= generation
            {
                self.0.remove(&later_time);
            }
            self.0.insert(time, generation);
        }
    }
}

#[derive(Default)]
pub struct WriteOrder {
    /// Generations that may exist: a write of them has started, and was not rejected.
    possible: Timeline,
    /// Generations that a command has reported as committed.
    confirmed: Timeline,
}

pub fn check_writes(history: &[Event], model: &Model, report: &mut Report) -> WriteOrder {
    let mut order = WriteOrder::default();
    let mut confirmed_generations = model.foreign_generations.clone();
    let skip_foreign_generations = |mut generation| {
        while model.foreign_generations.contains(&(generation + 1)) {
            generation += 1;
        }
        generation
    };
    let initial_generation = skip_foreign_generations(model.initial_generation);
    order.possible.record_generation(0, initial_generation);
    for event in history {
        let Event::Write(write) = event else { continue };
        let outcome_name = match write.outcome {
            WriteOutcome::Confirmed(generation) => {
                if generation != write.generation || !confirmed_generations.insert(generation) {
                    let description =
                        format!("a generation was lost, skipped or confirmed twice: {write:?}");
                    report.add_violation(Guarantee::Durability, description);
                }
                order
                    .confirmed
                    .record_generation(write.time.end + 1, generation);
                "confirmed"
            }
            WriteOutcome::Rejected => "rejected",
            WriteOutcome::Unknown => "unknown",
        };
        report.add_count(format!("writes {outcome_name}: {}", write.subcommand), 1);
        if write.outcome != WriteOutcome::Rejected {
            order
                .possible
                .record_generation(write.time.start, skip_foreign_generations(write.generation));
        }
    }
    for event in history {
        if let Event::Expiry { generation, period } = event {
            let generation = skip_foreign_generations(*generation);
            order.possible.record_generation(period.end, generation);
            report.add_count("expiries of --delete-after", 1);
        }
    }
    for event in history {
        let Event::Status { time, generation } = event else {
            continue;
        };
        let expected =
            order.confirmed.get_generation(time.start)..=order.possible.get_generation(time.end);
        if !expected.contains(generation) {
            let description = format!("expected a generation in {expected:?}: {event:?}");
            report.add_violation(Guarantee::Durability, description);
        }
        order.confirmed.record_generation(time.end + 1, *generation);
    }
    order
}

pub fn check_responses<'a>(
    history: &'a [Event],
    model: &Model<'a>,
    order: &WriteOrder,
    report: &mut Report,
) {
    let mut answers: Vec<(&Exchange, &Response)> = history
        .iter()
        .filter_map(|event| match event {
            Event::Exchange(exchange) => Some((&**exchange, exchange.response.as_ref()?)),
            _ => None,
        })
        .filter(|(exchange, _)| !exchange.is_refused())
        .collect();
    answers.sort_by_key(|(exchange, _)| exchange.request_time);

    let mut observed = order.confirmed.clone();
    let mut dates = BTreeSet::new();
    for (exchange, response) in answers {
        let oldest = observed.get_generation(exchange.request_time);
        let newest = order.possible.get_generation(response.head_time);
        let is_allowed = |generation: &u64| model.allows_response(exchange, response, *generation);
        let mut candidates = (oldest..=newest).filter(is_allowed);
        let Some(generation) = candidates.next() else {
            let confirmed = order.confirmed.get_generation(exchange.request_time);
            let actual = (0..oldest).rfind(is_allowed);
            let guarantee = match actual {
                Some(generation) if generation < confirmed => Guarantee::Freshness,
                Some(_) => Guarantee::Atomicity,
                None => Guarantee::Integrity,
            };
            let description = format!(
                "expected a generation in {oldest}..={newest}, found {actual:?}: {exchange:?}"
            );
            report.add_violation(guarantee, description);
            continue;
        };
        observed.record_generation(response.head_time + 1, generation);

        let path = exchange.request.path.as_str();
        let last_change = model.find_last_change(path, generation);
        if let Some(date) = get_last_modified(&exchange.request, response)
            && candidates
                .next_back()
                .is_none_or(|other| model.find_last_change(path, other) == last_change)
        {
            // The settings can change a listing.
            let settings_version = response.settings_version.filter(|_| path.ends_with('/'));
            dates.insert((path, last_change, date, settings_version));
        }
    }

    report.add_count("distinct Last-Modified values", dates.len() as u64);
    for (earlier, later) in dates.iter().zip(dates.iter().skip(1)) {
        if earlier.0 != later.0 {
            continue;
        }
        let is_valid = if earlier.1 == later.1 {
            earlier.2 == later.2 || earlier.3 < later.3
        } else if model.has_same_content(earlier.0, earlier.1, later.1) {
            earlier.2 == later.2
        } else {
            earlier.2 < later.2
        };
        if !is_valid {
            let description = format!(
                "expected one, increasing Last-Modified per change of content; (path, generation, date, settings) are {earlier:?} and {later:?}"
            );
            report.add_violation(Guarantee::Validators, description);
        }
    }
}
