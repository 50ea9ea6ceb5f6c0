//! Chooses the origins that an edge reports to. Does no I/O.
//!
//! Every origin must get every heartbeat: from a *forwarder*, or else directly (journal/fleet-size.md).

use std::collections::{BTreeSet, HashMap};

use splitkey_link::Endpoint;
use splitkey_store::RendezvousSeed;

/// An edge keeps this many forwarders.
pub(crate) const FORWARDER_COUNT: usize = 3;
/// Of the failed origins after the first `FORWARDER_COUNT`, an edge retries this many in each round.
/// Each round also lets it try as many further ones.
const RETRIED_ORIGIN_COUNT: usize = 2;

/// Sorts `origins` in an order that is stable for one edge and uniform over the fleet.
pub(crate) fn sort_by_affinity(origins: &mut [Endpoint], edge_name: &str) {
    let key = RendezvousSeed::from_name(edge_name).0;
    origins.sort_by_cached_key(|origin| RendezvousSeed::from_name(&origin.name).compute_score(key));
}

/// The result of the last heartbeat to an origin.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum HeartbeatOutcome {
    Failed,
    /// It was not asked to forward.
    Received,
    /// With the names of the origins that it does not reach.
    Forwarded(BTreeSet<String>),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Contacts {
    /// The origins that get heartbeats and polls.
    pub origins: Vec<Endpoint>,
    /// Empty if all origins are contacts anyway.
    pub forwarder_names: BTreeSet<String>,
    /// Whether each heartbeat goes to only one forwarder, in rotation.
    pub is_rotating: bool,
    /// Failed origins that will be contacts again in a later retry round.
    pub deferred_names: BTreeSet<String>,
    /// Failed origins that are contacts only in this retry round.
    pub retried_names: BTreeSet<String>,
    /// Whether a later retry round may give other contacts.
    pub has_retries: bool,
}

impl Contacts {
    /// Omits the retried origins, because each change of this list restarts the polls of all its origins.
    pub fn list_stable_origins(&self) -> Vec<Endpoint> {
        let mut origins = self.origins.clone();
        origins.retain(|origin| !self.retried_names.contains(&origin.name));
        origins
    }
}

/// Returns `count` of `items`, or all if there are fewer. Consecutive rounds cover all of them.
pub(crate) fn select_for_round<T>(
    items: &[T],
    count: usize,
    round: usize,
) -> impl Iterator<Item = &T> {
    let start_index = (round * count).checked_rem(items.len()).unwrap_or(0);
    (items.iter().cycle().skip(start_index)).take(count.min(items.len()))
}

/// `origins` are sorted by affinity, and `outcomes` are by name. Origins that have failed are retried,
/// so that the edge returns to them and the fleet's load stays even. `retry_round` counts from the first
/// failure. A fleet that tried all origins at once would keep them from forming a quorum.
pub(crate) fn choose_contacts(
    origins: &[Endpoint],
    outcomes: &HashMap<String, HeartbeatOutcome>,
    is_fleet_small: bool,
    retry_round: usize,
) -> Contacts {
    if is_fleet_small || origins.len() <= FORWARDER_COUNT {
        return Contacts {
            origins: origins.to_vec(),
            ..Contacts::default()
        };
    }
    let mut contacts = Contacts::default();
    // Each contact that has failed or has not answered yet uses one.
    let mut attempts_left = 2 * FORWARDER_COUNT + RETRIED_ORIGIN_COUNT * retry_round;
    for origin in origins {
        let outcome = outcomes.get(&origin.name);
        if outcome.is_none() && attempts_left == 0 {
            contacts.has_retries = true;
            continue;
        }
        if contacts.forwarder_names.len() < FORWARDER_COUNT {
            if outcome != Some(&HeartbeatOutcome::Failed) {
                contacts.forwarder_names.insert(origin.name.clone());
            }
        } else {
            let outcomes = (contacts.forwarder_names.iter()).filter_map(|name| outcomes.get(name));
            let verdicts = outcomes.filter_map(|outcome| match outcome {
                HeartbeatOutcome::Forwarded(names) => Some(names.contains(&origin.name)),
                HeartbeatOutcome::Received | HeartbeatOutcome::Failed => None,
            });
            let is_unreached = verdicts.min().unwrap_or(false);
            if !is_unreached {
                continue;
            }
        }
        contacts.origins.push(origin.clone());
        if outcome.is_none_or(|outcome| *outcome == HeartbeatOutcome::Failed) {
            attempts_left = attempts_left.saturating_sub(1);
        }
    }

    let failed_names = (contacts.origins.iter().skip(FORWARDER_COUNT))
        .map(|origin| origin.name.clone())
        .filter(|name| outcomes.get(name) == Some(&HeartbeatOutcome::Failed));
    let failed_names = Vec::from_iter(failed_names);
    contacts.deferred_names.extend(failed_names.iter().cloned());
    for name in select_for_round(&failed_names, RETRIED_ORIGIN_COUNT, retry_round) {
        (contacts.retried_names).extend(contacts.deferred_names.take(name));
    }
    contacts.has_retries |= !contacts.deferred_names.is_empty();
    (contacts.origins).retain(|origin| !contacts.deferred_names.contains(&origin.name));

    // An origin that only some forwarders reach would miss most of the rotating heartbeats.
    let reports = Vec::from_iter(
        contacts
            .forwarder_names
            .iter()
            .map(|name| outcomes.get(name)),
    );
    contacts.is_rotating = reports.len() == FORWARDER_COUNT
        && matches!(reports[0], Some(HeartbeatOutcome::Forwarded(_)))
        && reports.iter().all(|report| *report == reports[0]);
    contacts
}

#[cfg(test)]
mod tests {
    use super::{HeartbeatOutcome::*, *};

    /// Each character is an origin's name.
    fn create_endpoints(names: &str) -> Vec<Endpoint> {
        Vec::from_iter(names.chars().map(|name| Endpoint {
            name: name.into(),
            address: String::new(),
        }))
    }

    #[test]
    fn each_origin_is_a_contact_or_is_reached_by_a_forwarder() {
        let forward_except = |names: &str| Forwarded(names.chars().map(String::from).collect());
        for (outcomes, expected_contacts, expected_forwarders) in [
            (vec![], "abc", "abc"),
            (vec![Failed, Received, Failed], "abcde", "bde"),
            (vec![Failed; 7], "abcde", ""),
            (
                vec![forward_except("bcdefg"), forward_except("a")],
                "abc",
                "abc",
            ),
            (
                vec![forward_except("defg"), Received, forward_except("eg")],
                "abceg",
                "abc",
            ),
        ] {
            let outcomes = HashMap::from_iter("abcdefg".chars().map(String::from).zip(outcomes));
            let origins = create_endpoints("abcdefg");
            let contacts = choose_contacts(&origins, &outcomes, false, 0);
            assert_eq!(contacts.origins, create_endpoints(expected_contacts));
            assert_eq!(
                String::from_iter(contacts.forwarder_names),
                expected_forwarders
            );
            assert_eq!(
                choose_contacts(&origins, &outcomes, true, 0).origins,
                origins
            );
        }
    }

    #[test]
    fn failed_origins_are_retried_in_turn() {
        let origins = create_endpoints("abcdefgh");
        let outcomes =
            HashMap::from_iter(origins.iter().map(|origin| (origin.name.clone(), Failed)));
        for (round, expected_names) in ["abcde", "abcfg", "abcdh", "abcef"].iter().enumerate() {
            let contacts = choose_contacts(&origins, &outcomes, false, round);
            assert_eq!(contacts.origins, create_endpoints(expected_names));
            assert_eq!(contacts.deferred_names.len(), 3);
            assert_eq!(contacts.list_stable_origins(), create_endpoints("abc"));
        }
    }

    #[test]
    fn edge_without_any_answer_tries_two_more_origins_in_each_round() {
        let origins = create_endpoints("abcdefghijklmnopqrstuvwxyz");
        let mut outcomes = HashMap::new();
        for round in 0..10 {
            for _ in 0..origins.len() {
                let contacts = choose_contacts(&origins, &outcomes, false, round);
                outcomes.extend(
                    contacts
                        .origins
                        .into_iter()
                        .map(|origin| (origin.name, Failed)),
                );
            }
            assert_eq!(outcomes.len(), 6 + 2 * round);
            assert!(choose_contacts(&origins, &outcomes, false, round).has_retries);
        }
    }

    #[test]
    fn heartbeats_rotate_only_while_all_forwarders_reach_the_same_origins() {
        let forward_except = |names: &str| Forwarded(names.chars().map(String::from).collect());
        for (outcomes, expected_rotation) in [
            (vec![forward_except(""); 3], true),
            (vec![forward_except("g"); 3], true),
            (vec![forward_except(""); 2], false),
            (
                vec![forward_except(""), forward_except("g"), forward_except("")],
                false,
            ),
            (vec![forward_except(""), Failed, forward_except("")], false),
        ] {
            let outcomes = HashMap::from_iter("abcdefg".chars().map(String::from).zip(outcomes));
            let contacts = choose_contacts(&create_endpoints("abcdefg"), &outcomes, false, 0);
            assert_eq!(contacts.is_rotating, expected_rotation, "{outcomes:?}");
        }
    }

    #[test]
    fn fleet_spreads_evenly_over_the_origins() {
        let mut origins = create_endpoints("abcdefghijklmnopqrstuvwxyz");
        let mut edge_counts = HashMap::<_, u32>::new();
        for index in 0..1000 {
            sort_by_affinity(&mut origins, &format!("edge-{index}"));
            for name in choose_contacts(&origins, &HashMap::new(), false, 0).forwarder_names {
                *edge_counts.entry(name).or_default() += 1;
            }
        }
        assert_eq!(edge_counts.len(), origins.len());
        assert!(
            edge_counts.values().all(|count| (80..150).contains(count)),
            "{edge_counts:?}"
        );
    }
}
