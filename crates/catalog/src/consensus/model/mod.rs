//! Model-checks rejoin, recovery and the read barrier over an abstract Raft. The recovery planner
//! and the barrier's rule are the shipped functions.

mod cluster;
mod membership_history;
mod open_changes;
mod regions;

use stateright::{Checker, HasDiscoveries, Model, Property};

use self::cluster::{
    Cluster, Design, DiskFault, Role, Step, convert_membership, get_last_log_id, get_voter_sets,
};
use super::{barrier::rule::is_fresh, recovery::plan::RecoveryError};

const NO_LOSS: &str = "no committed entry is lost";
const NO_STALE_READ: &str = "no barrier accepts a stale state";
const HEALS: &str = "all origins vote again without an operator";

/// How many more steps of each kind an execution may take.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Budget {
    writes: u8,
    restarts: u8,
    elections: u8,
    recoveries: u8,
    voter_changes: u8,
}

#[derive(Clone, Copy)]
struct ClusterModel {
    design: Design,
    origin_count: u8,
    /// The origin whose disk may be rolled back or erased at each restart.
    unreliable_index: usize,
    budget: Budget,
    property_names: &'static [&'static str],
}

impl Model for ClusterModel {
    type State = (Cluster, Budget);
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<Self::State> {
        vec![(Cluster::new(self.origin_count), self.budget)]
    }

    fn actions(&self, (cluster, _): &Self::State, actions: &mut Vec<Self::Action>) {
        use Step::*;
        for (index, origin) in cluster.origins.iter().enumerate() {
            let others = (0..cluster.origins.len()).filter(|other| *other != index);
            let all_bits = (1 << self.origin_count) - 1;
            let mut steps = vec![
                Restart(None),
                ReceiveFromStoppedLeader,
                StartRecoveryWith(all_bits),
            ];
            match origin.role {
                Role::Follower => steps.push(Campaign),
                Role::CatchingUp => steps.extend((0..all_bits).map(CatchUpFrom)),
                Role::Candidate { .. } => {
                    steps.extend(others.map(RequestVoteFrom).chain([Campaign, WinElection]))
                }
                Role::Leader { .. } => {
                    steps.extend(others.map(ReplicateTo).chain([Write, Commit, ChangeVoters]))
                }
                Role::Coordinator { .. } => steps.extend(others.map(Fence).chain([FinishRecovery])),
            }
            if index == self.unreliable_index {
                steps.extend(
                    [DiskFault::Rollback, DiskFault::Erasure]
                        .map(Some)
                        .map(Restart),
                );
            }
            if self.design == Design::RecoverWithMajority {
                steps.extend((0..all_bits).map(StartRecoveryWith));
            }
            actions.extend(steps.into_iter().map(|step| (index, step)));
        }
    }

    fn next_state(
        &self,
        (cluster, budget): &Self::State,
        (index, step): Self::Action,
    ) -> Option<Self::State> {
        let mut budget = *budget;
        let remaining = match step {
            Step::Write => &mut budget.writes,
            Step::Restart(_) => &mut budget.restarts,
            Step::Campaign => &mut budget.elections,
            Step::StartRecoveryWith(_) => &mut budget.recoveries,
            Step::ChangeVoters => &mut budget.voter_changes,
            _ => &mut 1,
        };
        *remaining = remaining.checked_sub(1)?;
        let mut next = cluster.clone();
        next.take_step(index, step, self.design)?;
        Some((next, budget))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(NO_LOSS, |_, (cluster, _)| !cluster.has_lost_entries),
            Property::<Self>::always(NO_STALE_READ, |_, (cluster, _)| {
                !accepts_stale_state(cluster)
            }),
            Property::<Self>::always(HEALS, |_, (cluster, _)| can_heal(cluster.clone())),
        ];
        properties.retain(|property| self.property_names.contains(&property.name));
        properties
    }
}

fn accepts_stale_state(cluster: &Cluster) -> bool {
    let positions = Vec::from_iter(cluster.origins.iter().map(|origin| origin.get_position()));
    let mut stale_logs = (1..cluster.committed.len()).map(|length| &cluster.committed[..length]);
    stale_logs.any(|log| is_fresh(get_last_log_id(log), &convert_membership(log), &positions))
}

/// Continues without faults, and with a recovery only if the planner asks for one.
fn can_heal(mut cluster: Cluster) -> bool {
    let count = cluster.origins.len();
    let take_steps =
        |cluster: &mut Cluster, index, request: fn(usize) -> Step, final_steps: &[Step]| {
            let requests = (0..count).filter(|other| *other != index).map(request);
            for step in requests.chain(final_steps.iter().copied()) {
                cluster.take_step(index, step, Design::Shipped);
            }
        };
    cluster
        .origins
        .iter_mut()
        .for_each(|origin| origin.role = Role::Follower);
    match cluster.make_plan(
        cluster
            .origins
            .iter()
            .map(|origin| (&origin.id, &origin.disk)),
    ) {
        Ok(plan) => {
            let index = plan.coordinator.parse().unwrap();
            cluster.take_step(
                index,
                Step::StartRecoveryWith((1 << count) - 1),
                Design::Shipped,
            );
            take_steps(&mut cluster, index, Step::Fence, &[Step::FinishRecovery]);
        }
        Err(RecoveryError::QuorumIsRunning) => {}
        Err(_) => return false,
    }
    (0..count).any(|index| {
        let mut cluster = cluster.clone();
        // A candidate learns the highest term from rejections.
        cluster.origins[index].disk.vote = cluster
            .origins
            .iter()
            .map(|origin| origin.disk.vote)
            .max()
            .unwrap();
        cluster.take_step(index, Step::Campaign, Design::Shipped);
        take_steps(
            &mut cluster,
            index,
            Step::RequestVoteFrom,
            &[Step::WinElection],
        );
        let running_ids = [Vec::from_iter(
            cluster.origins.iter().map(|origin| origin.id),
        )];
        matches!(cluster.origins[index].role, Role::Leader { .. })
            && (0..3).any(|_| {
                take_steps(
                    &mut cluster,
                    index,
                    Step::ReplicateTo,
                    &[Step::Commit, Step::ChangeVoters],
                );
                !cluster.has_lost_entries && get_voter_sets(&cluster.committed) == running_ids
            })
    })
}

/// Counts are in the order of [`Budget`]'s fields.
const fn create_model(origin_count: u8, counts: [u8; 5]) -> ClusterModel {
    let [writes, restarts, elections, recoveries, voter_changes] = counts;
    ClusterModel {
        design: Design::Shipped,
        origin_count,
        unreliable_index: 1,
        budget: Budget {
            writes,
            restarts,
            elections,
            recoveries,
            voter_changes,
        },
        property_names: &[NO_LOSS, NO_STALE_READ, HEALS],
    }
}

const REJOIN: ClusterModel = create_model(3, [1, 2, 1, 0, 2]);
const REJOIN_OF_FIVE: ClusterModel = ClusterModel {
    property_names: &[NO_LOSS, NO_STALE_READ],
    ..create_model(5, [1, 1, 1, 0, 0])
};
const RECOVERY: ClusterModel = create_model(3, [1, 1, 1, 1, 0]);
const COMPETING_RECOVERIES: ClusterModel = create_model(3, [1, 1, 0, 2, 0]);

/// Returns a violated property and the steps that lead to it.
fn find_violation(model: ClusterModel) -> Option<(&'static str, Vec<(usize, Step)>)> {
    let checker = model
        .checker()
        .threads(4)
        .finish_when(HasDiscoveries::Any)
        .spawn_dfs()
        .join();
    println!(
        "{:?}: {} states",
        model.budget,
        checker.unique_state_count()
    );
    let (name, path) = checker.discoveries().into_iter().next()?;
    Some((name, path.into_actions()))
}

fn assert_correct(model: ClusterModel) {
    for unreliable_index in [0, 1] {
        assert_eq!(
            find_violation(ClusterModel {
                unreliable_index,
                ..model
            }),
            None
        );
    }
}

fn assert_loses_entries(design: Design, model: ClusterModel) {
    let violation = find_violation(ClusterModel {
        design,
        property_names: &[NO_LOSS],
        ..model
    });
    println!("{:?}", violation.expect("the model must find a lost entry"));
}

#[test]
fn rejoin_is_correct() {
    assert_correct(REJOIN);
}

#[test]
fn rejoin_of_five_is_correct() {
    assert_correct(REJOIN_OF_FIVE);
}

#[test]
fn recovery_is_correct() {
    assert_correct(RECOVERY);
}

#[test]
fn competing_recoveries_are_correct() {
    assert_correct(COMPETING_RECOVERIES);
}

/// `CONSENSUS_MODEL_BUDGET` sets a larger budget.
#[test]
fn recovery_during_a_membership_change_is_correct() {
    let budget = std::env::var("CONSENSUS_MODEL_BUDGET").unwrap_or("0,2,0,1,2".into());
    let counts = Vec::from_iter(budget.split(',').map(|count| count.parse().unwrap()));
    assert_correct(create_model(3, counts.try_into().unwrap()));
}

#[test]
fn trusting_the_disk_loses_entries() {
    assert_loses_entries(Design::TrustDisk, REJOIN);
}

#[test]
fn catching_up_under_the_old_id_loses_entries() {
    assert_loses_entries(Design::CatchUpFirst, REJOIN_OF_FIVE);
}

#[test]
fn recovering_with_a_majority_loses_entries() {
    assert_loses_entries(Design::RecoverWithMajority, RECOVERY);
}
