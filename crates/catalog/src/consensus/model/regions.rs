//! Model-checks regional barriers. The replicated state, the acknowledgement and the barrier's rule
//! are the shipped functions.
//!
//! Raft is reduced to its committed log, which a proposal may enter at any later step. Origin 0
//! reads. The others learn of commits only by acknowledging them, which is the worst case.

use std::collections::BTreeSet;

use splitkey_link::Endpoint;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::{
    consensus::{
        barrier::rule::is_regionally_fresh,
        position::Position,
        types::{LeaderId, LogId},
    },
    state::{Command, GroupLayout, GroupMember, ReadGroupCommand, ReadGroups},
};

const ORIGIN_COUNT: usize = 4;
/// The first is in force at the start.
const LAYOUTS: [&[&[usize]]; 4] = [&[&[0, 1], &[2, 3]], &[&[0, 2]], &[&[1, 2]], &[]];

/// When a member may acknowledge a change in the first draft, which had no `Prepare`.
#[derive(Clone, Copy, PartialEq)]
enum DraftAcknowledgement {
    AfterCommit,
    OnReceipt,
}

#[derive(Clone, Copy, PartialEq)]
enum Design {
    Shipped,
    /// `Commit` is applied although its `Prepare` was closed.
    CommitAfterAbort,
    /// A restarted origin answers barriers under its predecessor's ID.
    SuccessorAnswers,
    /// The leader may wait for a lease instead of an acknowledgement.
    Lease {
        clocks_may_stop: bool,
    },
    /// The publisher confirms a change once the newest groups have acknowledged its entry.
    Draft {
        acknowledgement: DraftAcknowledgement,
        /// A retried publish that finds its entry committed confirms it.
        has_retries: bool,
    },
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Change {
    Publish,
    /// An index into [`LAYOUTS`].
    SetLayout(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Prepare,
    /// By a later leader, while the proposer continues.
    Abort,
    Acknowledge(usize),
    WaitForLease,
    Propose(Change),
    CommitProposal,
    Confirm,
    RetryPublish,
    /// A rival leader removes an uncommitted entry from this origin's log.
    Truncate(usize),
    Restart(usize),
    ApplyEntry,
    RenewLease,
    StartRead,
    Sample(usize),
}

/// The replicated state after an entry.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Version {
    read_groups: ReadGroups,
    generation: u8,
}

/// An origin's incarnation, and the index that it reports as committed.
#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Sample {
    node_id: u64,
    committed: usize,
}

/// A change that waits for the acknowledgement of the entry at `index`.
#[derive(Clone, Debug, Hash, PartialEq)]
struct Proposer {
    index: usize,
    acknowledgers: BTreeSet<usize>,
    has_waited_for_lease: bool,
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct State {
    log: Vec<Version>,
    /// The generation that a read must see if it starts now.
    required_generation: u8,
    proposer: Option<Proposer>,
    /// A change that is not committed yet, with the number of its `Prepare`.
    proposal: Option<(Change, u64)>,
    origins: [Sample; ORIGIN_COUNT],
    applied_index: usize,
    /// The last index of the log when the reader's lease began.
    lease_index: Option<usize>,
    read: Option<(u8, BTreeSet<Sample>)>,
    /// How many more steps of each kind may follow: prepares, aborts, proposals and restarts.
    budget: [u8; 4],
}

fn create_log_id(index: usize) -> Option<LogId> {
    Some(LogId::new(
        LeaderId {
            term: 1,
            node_id: 0,
        },
        index as u64,
    ))
}

fn get_origin_index(member: &GroupMember) -> usize {
    member.node_id as usize % ORIGIN_COUNT
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Sample {
    fn to_position(self) -> Position {
        Position {
            node_id: self.node_id,
            committed: create_log_id(self.committed),
            acknowledged: create_log_id(self.committed),
            ..Position::default()
        }
    }
}

impl State {
    fn get_last_version(&self) -> &Version {
        self.log.last().unwrap()
    }

    fn spend_budget(&mut self, kind: usize) -> Option<()> {
        self.budget[kind] = self.budget[kind].checked_sub(1)?;
        Some(())
    }

    fn append_command(&mut self, command: ReadGroupCommand) {
        let mut version = self.get_last_version().clone();
        version.read_groups.apply(command).unwrap();
        self.log.push(version);
    }

    fn apply_change(&self, version: &mut Version, change: Change) {
        let Change::SetLayout(layout_index) = change else {
            return version.generation += 1;
        };
        let create_member = |index: &usize| GroupMember {
            node_id: self.origins[*index].node_id,
            endpoint: Endpoint::default(),
        };
        let groups = (LAYOUTS[layout_index].iter()).map(|indexes| {
            (
                format!("{indexes:?}"),
                indexes.iter().map(create_member).collect(),
            )
        });
        let layout = GroupLayout {
            groups: groups.collect(),
            lease: None,
        };
        version
            .read_groups
            .apply(ReadGroupCommand::SetLayout(layout))
            .unwrap();
    }

    fn start_proposer(&mut self, index: usize) {
        self.proposer = Some(Proposer {
            index,
            acknowledgers: BTreeSet::new(),
            has_waited_for_lease: false,
        });
    }

    /// Returns the version whose groups the proposer asks.
    fn get_proposer_version(&self) -> Option<&Version> {
        Some(
            self.log
                .get(self.proposer.as_ref()?.index)
                .unwrap_or(self.get_last_version()),
        )
    }

    fn is_acknowledged(&self) -> Option<()> {
        let proposer = self.proposer.as_ref()?;
        let has_acknowledged =
            |member: &GroupMember| proposer.acknowledgers.contains(&get_origin_index(member));
        let mut groups = self
            .get_proposer_version()?
            .read_groups
            .get_layout()
            .groups
            .values();
        require(
            proposer.has_waited_for_lease
                || groups.all(|members| members.iter().any(has_acknowledged)),
        )
    }

    fn take_step(mut self, step: Step, design: Design) -> Option<Self> {
        let (last_index, is_draft) = (self.log.len() - 1, matches!(design, Design::Draft { .. }));
        match (step, design) {
            (Step::Prepare, _) if !is_draft => {
                self.spend_budget(0)?;
                self.append_command(ReadGroupCommand::Prepare);
                self.start_proposer(last_index + 1);
            }
            (Step::Abort, _) => {
                self.spend_budget(1)?;
                let number = self.get_last_version().read_groups.get_open_prepare()?;
                self.append_command(ReadGroupCommand::Abort(number));
            }
            (Step::Acknowledge(origin), _) => {
                let groups = &self.get_proposer_version()?.read_groups.get_layout().groups;
                let member = groups
                    .values()
                    .flatten()
                    .find(|member| get_origin_index(member) == origin)?;
                let (member_id, proposer) = (member.node_id, self.proposer.as_mut()?);
                let is_on_receipt = matches!(
                    design,
                    Design::Draft {
                        acknowledgement: DraftAcknowledgement::OnReceipt,
                        ..
                    }
                );
                require(proposer.index <= last_index || is_on_receipt)?;
                let mut position = self.origins[origin].to_position();
                position.acknowledge_entry(member_id, create_log_id(proposer.index));
                self.origins[origin].committed = position.committed?.index as usize;
                proposer.acknowledgers.insert(origin);
            }
            (Step::WaitForLease, Design::Lease { clocks_may_stop }) => {
                let proposer = self.proposer.as_mut()?;
                proposer.has_waited_for_lease = true;
                self.lease_index
                    .take_if(|index| *index < proposer.index && !clocks_may_stop);
            }
            (Step::Propose(change), Design::Draft { .. }) => {
                self.spend_budget(2)?;
                require(self.proposer.is_none() && self.proposal.replace((change, 0)).is_none())?;
                self.start_proposer(last_index + 1);
            }
            (Step::Propose(change), _) => {
                self.spend_budget(2)?;
                self.is_acknowledged()?;
                let number = self
                    .get_proposer_version()?
                    .read_groups
                    .get_open_prepare()?;
                (self.proposal, self.proposer) = (Some((change, number)), None);
            }
            (Step::CommitProposal, _) => {
                let ((change, number), mut version) =
                    (self.proposal.take()?, self.get_last_version().clone());
                // The wrapped command stands for `change`.
                let commit =
                    ReadGroupCommand::Commit(number, Box::new(ReadGroupCommand::Prepare.into()));
                let is_skipped = version.read_groups.skips(&Command::from(commit.clone()));
                if !is_skipped {
                    version.read_groups.apply(commit).unwrap();
                }
                if !is_skipped || is_draft || design == Design::CommitAfterAbort {
                    self.apply_change(&mut version, change);
                }
                // The draft promised only that reads see confirmed publishes.
                if !is_draft {
                    self.required_generation = version.generation;
                }
                self.log.push(version);
            }
            (Step::Confirm, Design::Draft { .. })
            | (
                Step::RetryPublish,
                Design::Draft {
                    has_retries: true, ..
                },
            ) => {
                require(step == Step::RetryPublish || self.is_acknowledged().is_some())?;
                self.required_generation = self.log.get(self.proposer.take()?.index)?.generation;
            }
            (Step::Truncate(origin), Design::Draft { .. }) => {
                require(self.origins[origin].committed > last_index)?;
                self.origins[origin].committed = last_index;
            }
            (Step::Restart(origin), _) => {
                self.spend_budget(3)?;
                self.origins[origin].committed = 0;
                if design != Design::SuccessorAnswers {
                    self.origins[origin].node_id += ORIGIN_COUNT as u64;
                }
                if origin == 0 {
                    (self.applied_index, self.lease_index, self.read) = (0, None, None);
                }
            }
            (Step::ApplyEntry, _) if self.applied_index < last_index => self.applied_index += 1,
            (Step::RenewLease, Design::Lease { .. }) => {
                (self.applied_index, self.lease_index) = (last_index, Some(last_index))
            }
            (Step::StartRead, _) if self.read.is_none() => {
                self.read = Some((self.required_generation, BTreeSet::new()))
            }
            (Step::Sample(origin), _) => {
                let (sample, (_, samples)) = (self.origins[origin], self.read.as_mut()?);
                require(samples.iter().all(|known| known.node_id != sample.node_id))?;
                samples.insert(sample);
            }
            _ => return None,
        }
        Some(self)
    }

    /// Returns the generation that the read must see and the one that its barrier accepts.
    fn finish_read(&self, design: Design) -> Option<(u8, u8)> {
        let ((required_generation, samples), version) =
            (self.read.as_ref()?, &self.log[self.applied_index]);
        let positions = Vec::from_iter(samples.iter().map(|sample| sample.to_position()));
        require(self.lease_index.is_some() || !matches!(design, Design::Lease { .. }))?;
        require(is_regionally_fresh(
            create_log_id(self.applied_index),
            &version.read_groups,
            &positions,
        ))?;
        Some((*required_generation, version.generation))
    }
}

#[derive(Clone, Copy)]
struct RegionModel {
    design: Design,
    budget: [u8; 4],
    has_group_changes: bool,
}

const SERVES_NEW_GENERATION: &str = "a regional barrier accepts a new generation";

impl Model for RegionModel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State {
            log: Vec::new(),
            required_generation: 0,
            proposer: None,
            proposal: None,
            origins: std::array::from_fn(|index| Sample {
                node_id: index as u64,
                committed: 0,
            }),
            applied_index: 0,
            lease_index: None,
            read: None,
            budget: self.budget,
        };
        let mut version = Version::default();
        state.apply_change(&mut version, Change::SetLayout(0));
        state.log.push(version);
        vec![state]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Step>) {
        use Step::*;
        actions.extend([
            Prepare,
            Abort,
            WaitForLease,
            Propose(Change::Publish),
            CommitProposal,
        ]);
        actions.extend([Confirm, RetryPublish, ApplyEntry, RenewLease, StartRead]);
        // Origins 2 and 3 are interchangeable, and so one of them is left alone.
        for step in [Acknowledge, Truncate, Restart, Sample] {
            actions.extend((0..ORIGIN_COUNT - 1).map(step));
        }
        let layouts = (0..LAYOUTS.len()).filter(|_| self.has_group_changes);
        actions.extend(layouts.map(|index| Propose(Change::SetLayout(index))));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        state.clone().take_step(step, self.design)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(super::NO_STALE_READ, |model, state| {
                (state.finish_read(model.design))
                    .is_none_or(|(required, accepted)| accepted >= required)
            }),
            Property::<Self>::sometimes(SERVES_NEW_GENERATION, |model, state| {
                state.finish_read(model.design) == Some((1, 1))
            }),
        ]
    }
}

/// Returns the steps to a stale read. Without one, regional barriers must have been of use.
fn find_stale_read(model: RegionModel) -> Option<Vec<Step>> {
    let checker = model
        .checker()
        .threads(2)
        .finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.spawn_bfs().join();
    let steps = (checker.discovery(super::NO_STALE_READ)).map(|path| path.into_actions());
    println!("{} states: {steps:?}", checker.unique_state_count());
    assert!(steps.is_some() || checker.discovery(SERVES_NEW_GENERATION).is_some());
    steps
}

const SHIPPED: RegionModel = RegionModel {
    design: Design::Shipped,
    budget: [2, 1, 2, 1],
    has_group_changes: true,
};

const fn create_draft(
    acknowledgement: DraftAcknowledgement,
    has_retries: bool,
    has_group_changes: bool,
) -> RegionModel {
    RegionModel {
        design: Design::Draft {
            acknowledgement,
            has_retries,
        },
        budget: [0, 0, 2, 0],
        has_group_changes,
    }
}

/// `REGION_MODEL_BUDGET` sets a larger budget.
#[test]
fn regional_barriers_are_correct() {
    let budgets = std::env::var("REGION_MODEL_BUDGET").unwrap_or("2,1,2,0 2,0,2,1".into());
    for budget in budgets.split(' ') {
        let counts = Vec::from_iter(budget.split(',').map(|count| count.parse().unwrap()));
        let budget = counts.try_into().unwrap();
        assert_eq!(find_stale_read(RegionModel { budget, ..SHIPPED }), None);
    }
}

#[test]
fn eviction_after_a_lease_is_correct_only_while_clocks_run() {
    for clocks_may_stop in [false, true] {
        let model = RegionModel {
            design: Design::Lease { clocks_may_stop },
            budget: [2, 1, 1, 0],
            ..SHIPPED
        };
        assert_eq!(find_stale_read(model).is_some(), clocks_may_stop);
    }
}

#[test]
fn commit_after_an_abort_serves_stale_data() {
    let steps = find_stale_read(RegionModel {
        design: Design::CommitAfterAbort,
        ..SHIPPED
    });
    assert!(steps.unwrap().contains(&Step::Abort));
}

#[test]
fn successor_that_answers_barriers_serves_stale_data() {
    let steps = find_stale_read(RegionModel {
        design: Design::SuccessorAnswers,
        ..SHIPPED
    });
    assert!(
        steps
            .unwrap()
            .iter()
            .any(|step| matches!(step, Step::Restart(_)))
    );
}

/// Shows that each of the next three tests fails for its own reason.
#[test]
fn draft_is_correct_without_retries_group_changes_and_truncation() {
    assert_eq!(
        find_stale_read(create_draft(
            DraftAcknowledgement::AfterCommit,
            false,
            false
        )),
        None
    );
}

#[test]
fn draft_serves_stale_data_after_a_retried_publish() {
    let steps = find_stale_read(create_draft(DraftAcknowledgement::AfterCommit, true, false));
    assert!(steps.unwrap().contains(&Step::RetryPublish));
}

#[test]
fn draft_serves_stale_data_after_a_group_change() {
    let steps = find_stale_read(create_draft(DraftAcknowledgement::AfterCommit, false, true));
    assert!(
        steps
            .unwrap()
            .iter()
            .any(|step| matches!(step, Step::Propose(Change::SetLayout(_))))
    );
}

#[test]
fn draft_serves_stale_data_after_a_truncated_entry() {
    let steps = find_stale_read(create_draft(DraftAcknowledgement::OnReceipt, false, false));
    assert!(
        steps
            .unwrap()
            .iter()
            .any(|step| matches!(step, Step::Truncate(_)))
    );
}
