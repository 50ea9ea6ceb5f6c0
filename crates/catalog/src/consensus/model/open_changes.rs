//! Model-checks regional barriers beside concurrent changes of named paths. The replicated state, the
//! acknowledgement and the barrier's rule are the shipped functions.
//!
//! As in [`super::regions`], Raft is reduced to its committed log, and origin 0 reads. Positions only
//! advance, so the worst read samples them all at its start, and may have applied any prefix of the log. A request
//! depends on one path; `open_change_affects_every_request_whose_response_it_alters` checks real resolutions.

use std::sync::Arc;

use splitkey_link::Endpoint;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::{
    consensus::{
        barrier::rule::is_regionally_fresh,
        position::Position,
        types::{LeaderId, LogId},
    },
    state::{
        CatalogPath, GroupLayout, GroupMember, OpenChanges, ReadGroupCommand, ReadGroups,
        SubtreeSet,
    },
};

const ORIGIN_COUNT: usize = 3;
/// The one group before and after the change of the layout.
const GROUPS: [[usize; 2]; 2] = [[0, 1], [0, 2]];
/// Requests read the first. The two are interchangeable.
const PATHS: [&str; 2] = ["read", "other"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Design {
    Shipped,
    /// A request ignores the open changes.
    NoRequestCheck,
    /// A commit may change a path that its `Prepare` has not named.
    NoCoverageCheck,
    /// A commit is applied although its change was aborted.
    CommitAfterAbort,
    /// A proposer shares a round of acknowledgements that began before its `Prepare` was committed.
    SharesEarlierRound,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// Opens a change of this index into [`PATHS`].
    Prepare(usize),
    /// The site-wide `Prepare`, for the change of the layout.
    PrepareLayout,
    /// By a later leader, while this proposer continues.
    Abort(usize),
    /// Asks the current group to acknowledge the last entry.
    StartRound,
    Acknowledge(usize),
    /// The first index is a proposer's, and the second a path's.
    Commit(usize, usize),
}

/// The replicated state after an entry.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Version {
    read_groups: ReadGroups,
    open_changes: OpenChanges,
    /// Counts the changes of the first path.
    content: u8,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Proposer {
    prepare_index: usize,
    /// `None` for the change of the layout.
    number: Option<u64>,
    is_acknowledged: bool,
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct State {
    log: Vec<Version>,
    proposers: Vec<Proposer>,
    /// The index that the latest round of acknowledgements has sent.
    round_index: Option<usize>,
    /// The index that each origin reports as committed.
    committed: [usize; ORIGIN_COUNT],
    /// How many more steps of each kind may follow: prepares, aborts and changes of the layout.
    budget: [u8; 3],
}

fn create_position(origin: usize, committed: usize) -> Position {
    let leader_id = LeaderId {
        term: 1,
        node_id: 0,
    };
    Position {
        node_id: origin as u64,
        committed: Some(LogId::new(leader_id, committed as u64)),
        acknowledged: Some(LogId::new(leader_id, committed as u64)),
        ..Position::default()
    }
}

fn create_paths(path_index: usize) -> SubtreeSet {
    CatalogPath::parse(PATHS[path_index]).unwrap().into()
}

fn create_layout_command(group: [usize; 2]) -> ReadGroupCommand {
    let members = group.map(|origin| GroupMember {
        node_id: origin as u64,
        endpoint: Endpoint::default(),
    });
    ReadGroupCommand::SetLayout(GroupLayout {
        groups: [(String::new(), members.into())].into(),
        lease: None,
    })
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl State {
    fn spend_budget(&mut self, kind: usize) -> Option<()> {
        self.budget[kind] = self.budget[kind].checked_sub(1)?;
        Some(())
    }

    fn append_prepare(&mut self, version: Version, number: Option<u64>) {
        self.proposers.push(Proposer {
            prepare_index: self.log.len(),
            number,
            is_acknowledged: false,
        });
        self.log.push(version);
    }

    fn take_step(mut self, step: Step, design: Design) -> Option<Self> {
        let mut version = self.log.last().unwrap().clone();
        match step {
            Step::Prepare(path_index) => {
                self.spend_budget(0)?;
                let number = version
                    .open_changes
                    .open(Arc::new(create_paths(path_index)));
                self.append_prepare(version, Some(number));
            }
            Step::PrepareLayout => {
                self.spend_budget(2)?;
                version
                    .read_groups
                    .apply(ReadGroupCommand::Prepare)
                    .unwrap();
                self.append_prepare(version, None);
            }
            Step::Abort(index) => {
                self.spend_budget(1)?;
                version
                    .open_changes
                    .close(self.proposers.get(index)?.number?);
                self.log.push(version);
            }
            Step::StartRound => self.round_index = Some(self.log.len() - 1),
            Step::Acknowledge(origin) => {
                let index = self.round_index.take()?;
                self.log[index].read_groups.find_group(origin as u64)?;
                let mut position = create_position(origin, self.committed[origin]);
                position.acknowledge_entry(origin as u64, create_position(0, index).committed);
                self.committed[origin] = position.committed?.index as usize;
                for proposer in &mut self.proposers {
                    proposer.is_acknowledged |=
                        proposer.prepare_index <= index || design == Design::SharesEarlierRound;
                }
            }
            Step::Commit(index, path_index) => {
                require(self.proposers.get(index)?.is_acknowledged)?;
                match self.proposers.remove(index).number {
                    Some(number) => {
                        let changes = &mut version.open_changes;
                        let is_open = changes.covers(number, &SubtreeSet::default());
                        require(match design {
                            Design::NoCoverageCheck => is_open,
                            Design::CommitAfterAbort if !is_open => true,
                            _ => changes.covers(number, &create_paths(path_index)),
                        })?;
                        changes.close(number);
                        version.content += u8::from(path_index == 0);
                    }
                    None => {
                        let number = version.read_groups.get_open_prepare()?;
                        for command in [
                            ReadGroupCommand::Abort(number),
                            create_layout_command(GROUPS[1]),
                        ] {
                            version.read_groups.apply(command).unwrap();
                        }
                    }
                }
                self.log.push(version);
            }
        }
        Some(self)
    }

    /// Iterates over the states that can answer a read that starts now, without a majority.
    fn iter_accepted_versions(&self, design: Design) -> impl Iterator<Item = &Version> {
        let positions: [_; ORIGIN_COUNT] =
            std::array::from_fn(|origin| create_position(origin, self.committed[origin]));
        let accepted = self.log.iter().enumerate().filter(move |(index, version)| {
            let applied = create_position(0, *index).committed;
            let mut open_paths = version.open_changes.iter_paths();
            is_regionally_fresh(applied, &version.read_groups, &positions)
                && (design == Design::NoRequestCheck
                    || !open_paths.any(|paths| paths.overlaps(PATHS[0].as_bytes())))
        });
        accepted.map(|(_, version)| version)
    }
}

struct OpenChangeModel {
    design: Design,
    budget: [u8; 3],
}

const SERVES_DURING_CHANGE: &str =
    "a regional barrier serves new content while another change is open";

impl Model for OpenChangeModel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut version = Version::default();
        version
            .read_groups
            .apply(create_layout_command(GROUPS[0]))
            .unwrap();
        vec![State {
            log: vec![version],
            proposers: Vec::new(),
            round_index: None,
            committed: [0; ORIGIN_COUNT],
            budget: self.budget,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Step>) {
        use Step::*;
        actions.extend([Prepare(0), Prepare(1), PrepareLayout, StartRound]);
        actions.extend((0..ORIGIN_COUNT).map(Acknowledge));
        for index in 0..state.proposers.len() {
            actions.extend([Abort(index), Commit(index, 0), Commit(index, 1)]);
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        state.clone().take_step(step, self.design)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(super::NO_STALE_READ, |model, state| {
                let required = state.log.last().unwrap().content;
                (state.iter_accepted_versions(model.design)).all(|own| own.content == required)
            }),
            Property::<Self>::sometimes(SERVES_DURING_CHANGE, |model, state| {
                (state.iter_accepted_versions(model.design))
                    .any(|own| own.content > 0 && !own.open_changes.is_empty())
            }),
        ]
    }
}

/// Returns the steps to a stale read. Without one, a regional barrier must have passed an open change.
fn find_stale_read(design: Design, budget: [u8; 3]) -> Option<Vec<Step>> {
    let checker = (OpenChangeModel { design, budget }.checker())
        .threads(2)
        .finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.spawn_bfs().join();
    let steps = (checker.discovery(super::NO_STALE_READ)).map(|path| path.into_actions());
    println!(
        "{design:?}: {} states: {steps:?}",
        checker.unique_state_count()
    );
    assert!(steps.is_some() || checker.discovery(SERVES_DURING_CHANGE).is_some());
    steps
}

/// `OPEN_CHANGE_MODEL_BUDGET` sets a larger budget.
#[test]
fn requests_that_open_changes_cannot_affect_are_fresh() {
    let budgets = std::env::var("OPEN_CHANGE_MODEL_BUDGET").unwrap_or("2,1,1 3,0,0".into());
    for budget in budgets.split(' ') {
        let counts = Vec::from_iter(budget.split(',').map(|count| count.parse().unwrap()));
        assert_eq!(
            find_stale_read(Design::Shipped, counts.try_into().unwrap()),
            None
        );
    }
}

#[test]
fn each_omitted_check_serves_stale_data() {
    for design in [
        Design::NoRequestCheck,
        Design::NoCoverageCheck,
        Design::CommitAfterAbort,
        Design::SharesEarlierRound,
    ] {
        assert!(find_stale_read(design, [2, 1, 0]).is_some(), "{design:?}");
    }
}
