//! Chooses the origins that an edge reports to and polls. Does no I/O.
//!
//! Every origin must get every heartbeat: from a *forwarder*, or else directly. So a forwarder that is
//! cut off from other origins cannot keep their revocations from the edge either (journal/fleet-size.md).

use std::collections::{BTreeSet, HashMap};

use splitkey_link::Endpoint;
use splitkey_store::RendezvousSeed;

/// An edge keeps this many forwarders.
pub(crate) const FORWARDER_COUNT: usize = 3;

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
    /// It runs release 0.4.0.
    CannotForward,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Contacts {
    /// The origins that get heartbeats and polls.
    pub origins: Vec<Endpoint>,
    /// Empty if all origins are contacts anyway.
    pub forwarder_names: BTreeSet<String>,
}

/// `origins` are sorted by affinity, and `outcomes` are by name. Origins that have failed stay contacts,
/// so that the edge returns to them and the fleet's load stays even.
pub(crate) fn choose_contacts(
    origins: &[Endpoint],
    outcomes: &HashMap<String, HeartbeatOutcome>,
    is_fleet_small: bool,
) -> Contacts {
    if is_fleet_small || origins.len() <= FORWARDER_COUNT {
        return Contacts {
            origins: origins.to_vec(),
            ..Contacts::default()
        };
    }
    let mut contacts = Contacts::default();
    for origin in origins {
        if contacts.forwarder_names.len() < FORWARDER_COUNT {
            if outcomes.get(&origin.name) != Some(&HeartbeatOutcome::Failed) {
                contacts.forwarder_names.insert(origin.name.clone());
            }
        } else {
            let outcomes = (contacts.forwarder_names.iter()).filter_map(|name| outcomes.get(name));
            let verdicts = outcomes.filter_map(|outcome| match outcome {
                HeartbeatOutcome::Forwarded(names) => Some(names.contains(&origin.name)),
                HeartbeatOutcome::CannotForward => Some(true),
                HeartbeatOutcome::Received | HeartbeatOutcome::Failed => None,
            });
            let is_unreached = verdicts.min().unwrap_or(false);
            if !is_unreached {
                continue;
            }
        }
        contacts.origins.push(origin.clone());
    }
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
            (vec![Failed; 7], "abcdefg", ""),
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
            (
                vec![CannotForward, CannotForward, forward_except("abf")],
                "abcf",
                "abc",
            ),
            (vec![CannotForward; 3], "abcdefg", "abc"),
        ] {
            let outcomes = HashMap::from_iter("abcdefg".chars().map(String::from).zip(outcomes));
            let origins = create_endpoints("abcdefg");
            let contacts = choose_contacts(&origins, &outcomes, false);
            assert_eq!(contacts.origins, create_endpoints(expected_contacts));
            assert_eq!(
                String::from_iter(contacts.forwarder_names),
                expected_forwarders
            );
            assert_eq!(choose_contacts(&origins, &outcomes, true).origins, origins);
        }
    }

    #[test]
    fn fleet_spreads_evenly_over_the_origins() {
        let mut origins = create_endpoints("abcdefghijklmnopqrstuvwxyz");
        let mut edge_counts = HashMap::<_, u32>::new();
        for index in 0..1000 {
            sort_by_affinity(&mut origins, &format!("edge-{index}"));
            for name in choose_contacts(&origins, &HashMap::new(), false).forwarder_names {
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
