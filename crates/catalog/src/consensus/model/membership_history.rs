//! Model-checks the recovery planner over membership histories: growth, learners, voter
//! replacement and removal, then a restart of all origins with disks from any earlier time.
//!
//! Raft is reduced to one committed log that every running member holds. `cluster.rs` covers the
//! interleavings of messages.

use std::collections::{BTreeMap, BTreeSet};

use splitkey_link::Endpoint;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::consensus::{
    messages::RecoveryOverride,
    recovery::{
        plan::{Plan, RecoveryError, plan_recovery},
        report::{Report, ReportDetails, Reports, find_newest_report},
    },
    storage::DiskCondition,
    types::{LeaderId, LogId, Member, Membership, get_newest_members},
};

type Origins = BTreeSet<usize>;
type Planner = fn(&Reports) -> Result<Plan, RecoveryError>;

/// A log entry, as the membership that is in force at it.
#[derive(Clone, Debug, Hash, PartialEq)]
struct Entry {
    voter_sets: Vec<Origins>,
    members: Origins,
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct History {
    log: Vec<Entry>,
    /// How many entries each origin's disk holds.
    log_lengths: Vec<usize>,
    running: Origins,
    remaining_stop_count: u8,
    remaining_change_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Stop(usize),
    Rejoin(usize),
    AddLearner(usize),
    RemoveLearner(usize),
    /// Commits a joint membership.
    ChangeVoters {
        promoted: Option<usize>,
        demoted: Option<usize>,
    },
    /// Commits the last voter set alone.
    FinishChange,
}

/// How an origin comes back from the restart.
#[derive(Clone, Copy, PartialEq)]
enum Disk {
    Intact,
    Silent,
    RolledBack,
    Empty,
}

fn create_endpoint(index: usize) -> Endpoint {
    Endpoint {
        name: index.to_string(),
        address: String::new(),
    }
}

impl Entry {
    fn has_quorum(&self, origins: &Origins) -> bool {
        let is_majority = |voters: &Origins| (voters & origins).len() > voters.len() / 2;
        self.voter_sets.iter().all(is_majority)
    }

    fn to_membership(&self) -> Membership {
        let get_node_id = |index: &usize| (1 << 20) + *index as u64;
        let members = self.members.iter().map(|index| {
            let member = Member {
                endpoint: create_endpoint(*index),
                admission_index: 0,
            };
            (get_node_id(index), member)
        });
        let get_node_ids = |voters: &Origins| voters.iter().map(get_node_id).collect();
        let voter_sets = self.voter_sets.iter().map(get_node_ids).collect();
        Membership::new(voter_sets, BTreeMap::from_iter(members)).unwrap()
    }
}

impl History {
    fn get_last_entry(&self) -> &Entry {
        self.log.last().unwrap()
    }

    fn commit_entry(&mut self, entry: Entry) -> Option<()> {
        entry.has_quorum(&self.running).then_some(())?;
        for index in &entry.members & &self.running {
            self.log_lengths[index] = self.log.len() + 1;
        }
        self.log.push(entry);
        Some(())
    }

    fn take_step(mut self, step: Step) -> Option<Self> {
        let mut entry = self.get_last_entry().clone();
        let require = |condition: bool| condition.then_some(());
        if !matches!(step, Step::Stop(_) | Step::Rejoin(_) | Step::FinishChange) {
            self.remaining_change_count = self.remaining_change_count.checked_sub(1)?;
            require(entry.voter_sets.len() == 1)?;
        }
        match step {
            Step::Stop(index) => {
                self.remaining_stop_count = self.remaining_stop_count.checked_sub(1)?;
                require(self.running.remove(&index))?;
                return Some(self);
            }
            Step::Rejoin(index) => {
                require(entry.members.contains(&index) && self.running.insert(index))?
            }
            // Origins that were never members are interchangeable, so they join in order.
            Step::AddLearner(index) => require(
                (index == 0 || self.log_lengths[index - 1] > 0)
                    && entry.members.insert(index)
                    && self.running.insert(index),
            )?,
            Step::RemoveLearner(index) => {
                require(!entry.voter_sets[0].contains(&index) && entry.members.remove(&index))?;
                self.running.remove(&index);
            }
            Step::ChangeVoters { promoted, demoted } => {
                let mut voters = entry.voter_sets[0].clone();
                require(
                    promoted != demoted
                        && promoted.is_none_or(|index| {
                            self.running.contains(&index) && voters.insert(index)
                        })
                        && demoted.is_none_or(|index| voters.remove(&index)),
                )?;
                entry.voter_sets.push(voters);
            }
            Step::FinishChange => {
                require(entry.voter_sets.len() == 2)?;
                entry.voter_sets.remove(0);
            }
        }
        self.commit_entry(entry)?;
        Some(self)
    }

    /// Returns what the origin at `index` reports after the restart, with a log of `length`. The
    /// configuration file of a member lists all members; that of a removed origin lists nothing.
    fn create_report(&self, index: usize, length: usize, condition: DiskCondition) -> Report {
        let members = &self.get_last_entry().members;
        let configured = members.iter().filter(|_| members.contains(&index));
        let last_index = length.checked_sub(1);
        Report {
            node_id: (2 << 20) + index as u64,
            condition,
            epoch: 0,
            last_log_id: last_index.map(|index| {
                LogId::new(
                    LeaderId {
                        term: 1,
                        node_id: 1,
                    },
                    index as u64,
                )
            }),
            applied: None,
            membership: last_index
                .map(|index| self.log[index].to_membership())
                .unwrap_or_default(),
            details: ReportDetails {
                configured: configured.copied().map(create_endpoint).collect(),
                ..Default::default()
            },
        }
    }

    /// Returns the reports of a restart in which each rolled-back disk is from the time when the log
    /// had `backup_length` entries. The planner adopts the longest log, so older disks add no case.
    fn collect_reports(&self, disks: &[Disk], backup_length: usize) -> Reports {
        let reports = disks.iter().enumerate().filter_map(|(index, disk)| {
            let length = match disk {
                Disk::Silent => return None,
                Disk::Intact => self.log_lengths[index],
                Disk::RolledBack => self.log_lengths[index].min(backup_length),
                Disk::Empty => 0,
            };
            let condition = match length {
                0 => DiskCondition::Empty,
                _ => DiskCondition::Intact,
            };
            Some((
                index.to_string(),
                self.create_report(index, length, condition),
            ))
        });
        reports.collect()
    }

    /// The fault model: a minority of each voter set, and any learners, may have lost data. A
    /// removed origin is silent or intact.
    fn is_tolerated(&self, disks: &[Disk]) -> bool {
        let entry = self.get_last_entry();
        let good =
            (0..disks.len()).filter(|index| [Disk::Intact, Disk::Silent].contains(&disks[*index]));
        let good = Origins::from_iter(good);
        entry.has_quorum(&good)
            && (0..disks.len()).all(|index| entry.members.contains(&index) || good.contains(&index))
    }

    /// Returns each tolerated restart in which no origin reports more than `backup_length` entries.
    fn list_restarts(&self, backup_length: usize) -> Vec<Vec<Disk>> {
        let mut restarts = vec![Vec::new()];
        for length in &self.log_lengths {
            let choices = match *length {
                0 => &[Disk::Silent][..],
                length if length <= backup_length => &[Disk::Silent, Disk::Intact],
                _ => &[Disk::Silent, Disk::RolledBack, Disk::Empty],
            };
            let extend = |disks: &Vec<Disk>| {
                Vec::from_iter(choices.iter().map(|disk| [disks, &[*disk][..]].concat()))
            };
            restarts = restarts.iter().flat_map(extend).collect();
        }
        restarts.retain(|disks| self.is_tolerated(disks));
        restarts
    }

    fn can_lose_entries(&self, make_plan: Planner) -> bool {
        (1..self.log.len()).any(|backup_length| {
            let mut restarts = self.list_restarts(backup_length).into_iter();
            restarts.any(|disks| make_plan(&self.collect_reports(&disks, backup_length)).is_ok())
        })
    }

    /// Returns whether the whole log is adopted when all members answer and any one disk is bad.
    fn can_recover(&self, make_plan: Planner) -> bool {
        let members = &self.get_last_entry().members;
        let faults = [Disk::Intact, Disk::RolledBack, Disk::Empty];
        let restarts = members.iter().flat_map(|bad_index| {
            faults.map(|fault| {
                Vec::from_iter((0..self.log_lengths.len()).map(|index| match index {
                    _ if index == *bad_index => fault,
                    _ if members.contains(&index) => Disk::Intact,
                    _ => Disk::Silent,
                }))
            })
        });
        restarts
            .filter(|disks| self.is_tolerated(disks))
            .all(|disks| {
                make_plan(&self.collect_reports(&disks, 1)).is_ok_and(|plan| {
                    self.log_lengths[plan.coordinator.parse::<usize>().unwrap()] == self.log.len()
                })
            })
    }
}

#[derive(Clone, Copy)]
struct HistoryModel {
    make_plan: Planner,
    origin_count: usize,
    /// The first membership consists of the lowest indexes.
    member_count: usize,
    voter_count: usize,
    stop_count: u8,
    change_count: u8,
}

impl Model for HistoryModel {
    type State = History;
    type Action = Step;

    fn init_states(&self) -> Vec<History> {
        let mut history = History {
            log: Vec::new(),
            log_lengths: vec![0; self.origin_count],
            running: (0..self.member_count).collect(),
            remaining_stop_count: self.stop_count,
            remaining_change_count: self.change_count,
        };
        history.commit_entry(Entry {
            voter_sets: vec![(0..self.voter_count).collect()],
            members: history.running.clone(),
        });
        vec![history]
    }

    fn actions(&self, _: &History, actions: &mut Vec<Step>) {
        use Step::*;
        let indexes = || (0..self.origin_count).map(Some).chain([None]);
        for step in [Stop, Rejoin, AddLearner, RemoveLearner] {
            actions.extend((0..self.origin_count).map(step));
        }
        for promoted in indexes() {
            actions.extend(indexes().map(|demoted| ChangeVoters { promoted, demoted }));
        }
        actions.push(FinishChange);
    }

    fn next_state(&self, history: &History, step: Step) -> Option<History> {
        history.clone().take_step(step)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(super::NO_LOSS, |model, history| {
                !history.can_lose_entries(model.make_plan)
            }),
            Property::<Self>::always(super::HEALS, |model, history| {
                history.can_recover(model.make_plan)
            }),
        ]
    }
}

fn plan_with_shipped_rule(reports: &Reports) -> Result<Plan, RecoveryError> {
    plan_recovery(reports, &RecoveryOverride::default())
}

/// A defective rule: it waits for the voters of the newest reported membership, and for
/// configured nonmembers only if they are at least as many as the origins that answer.
fn plan_with_reported_voters(reports: &Reports) -> Result<Plan, RecoveryError> {
    let silent = match plan_with_shipped_rule(reports) {
        Err(RecoveryError::Unreachable(silent)) => silent,
        result => return result,
    };
    let (_, newest) = find_newest_report(reports).unwrap();
    let members = get_newest_members(&newest.membership);
    let nonmembers = (silent.iter()).filter(|name| !members.contains_key(name.as_str()));
    if nonmembers.count() >= reports.len() || silent.iter().any(|name| newest.is_voter(name)) {
        return Err(RecoveryError::Unreachable(silent));
    }
    let options = RecoveryOverride {
        lost_origins: silent.into_iter().collect(),
        accept_data_loss: false,
    };
    plan_recovery(reports, &options)
}

/// A defective rule (H800): it waits for the voters of the newest reported membership only, if they all have
/// intact disks and report that membership.
fn plan_with_agreeing_voters(reports: &Reports) -> Result<Plan, RecoveryError> {
    let silent = match plan_with_shipped_rule(reports) {
        Err(RecoveryError::Unreachable(silent)) => silent,
        result => return result,
    };
    let (_, newest) = find_newest_report(reports).unwrap();
    let members = get_newest_members(&newest.membership);
    let is_learner = |name: &String| members.contains_key(name.as_str()) && !newest.is_voter(name);
    let agrees = |report: &Report| {
        report.condition == DiskCondition::Intact && report.last_log_id == newest.last_log_id
    };
    if !silent.iter().all(is_learner) || !reports.values().all(agrees) {
        return Err(RecoveryError::Unreachable(silent));
    }
    let options = RecoveryOverride {
        lost_origins: silent.into_iter().collect(),
        accept_data_loss: false,
    };
    plan_recovery(reports, &options)
}

const GROWTH: HistoryModel = HistoryModel {
    make_plan: plan_with_shipped_rule,
    origin_count: 5,
    member_count: 3,
    voter_count: 3,
    stop_count: 1,
    change_count: 3,
};
const GROWTH_FROM_ONE: HistoryModel = HistoryModel {
    origin_count: 3,
    member_count: 1,
    voter_count: 1,
    change_count: 4,
    ..GROWTH
};
/// No origin is added, so only learners can hide a newer membership.
const REPLACEMENT: HistoryModel = HistoryModel {
    origin_count: 4,
    member_count: 4,
    change_count: 2,
    ..GROWTH
};

fn find_violation(model: HistoryModel) -> Option<(&'static str, Vec<Step>)> {
    let checker = model.checker().threads(2);
    let checker = checker.finish_when(HasDiscoveries::Any).spawn_bfs().join();
    println!("{} histories", checker.unique_state_count());
    let (name, path) = checker.discoveries().into_iter().next()?;
    Some((name, path.into_actions()))
}

#[test]
fn recovery_after_growth_is_correct() {
    assert_eq!(find_violation(GROWTH), None);
    assert_eq!(find_violation(GROWTH_FROM_ONE), None);
}

#[test]
fn recovery_after_voter_replacement_is_correct() {
    assert_eq!(find_violation(REPLACEMENT), None);
}

#[test]
fn waiting_only_for_the_reported_voters_loses_entries() {
    for model in [GROWTH, REPLACEMENT] {
        let (name, steps) = find_violation(HistoryModel {
            make_plan: plan_with_reported_voters,
            ..model
        })
        .expect("the model must find a lost entry");
        println!("{steps:?}");
        assert_eq!(name, super::NO_LOSS);
    }
}

#[test]
fn recovering_without_a_silent_learner_loses_entries() {
    let (name, steps) = find_violation(HistoryModel {
        make_plan: plan_with_agreeing_voters,
        ..REPLACEMENT
    })
    .expect("the model must find a lost entry");
    println!("{steps:?}");
    assert_eq!(name, super::NO_LOSS);
}
