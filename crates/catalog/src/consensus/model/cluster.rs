//! The model's state and transitions.
//!
//! A request is delivered at any later step or never, even after its leader has stopped. Its reply
//! is recorded at once but acted on in a separate step, so that it can be counted after its sender
//! has restarted.

use std::collections::{BTreeMap, BTreeSet};

use splitkey_link::Endpoint;

use crate::consensus::{
    messages::RecoveryOverride,
    position::Position,
    recovery::{
        plan::{Plan, RecoveryError, plan_recovery},
        report::Report,
    },
    storage::DiskCondition,
    types::{LeaderId, LogId, Member, Membership, TERMS_PER_EPOCH},
};

/// An origin's index and its incarnation's number.
pub type Id = (u8, u8);
/// Epoch, term and candidate.
pub type Vote = (u8, u8, Id);

#[derive(Clone, Copy, PartialEq)]
pub enum Design {
    Shipped,
    /// Plain Raft: a restarted origin votes under its old ID.
    TrustDisk,
    /// It votes under its old ID after copying the best log and vote of a majority.
    CatchUpFirst,
    /// Like `Shipped`, but a majority of the voters is enough for a recovery.
    RecoverWithMajority,
}

#[derive(Clone, Debug, Hash, PartialEq)]
pub struct Entry {
    leader: Vote,
    /// Empty unless this is a membership entry.
    voter_sets: Vec<Vec<Id>>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct Disk {
    pub log: Vec<Entry>,
    pub vote: Vote,
    condition: DiskCondition,
}

#[derive(Clone, Debug, Hash, PartialEq)]
pub enum Role {
    Follower,
    CatchingUp,
    Candidate {
        grants: BTreeSet<Id>,
    },
    Leader {
        matched: BTreeMap<Id, usize>,
        committed_length: usize,
    },
    Coordinator {
        surveyed: Vec<Id>,
        fenced: BTreeMap<Id, Disk>,
    },
}

#[derive(Clone, Debug, Hash, PartialEq)]
pub struct Origin {
    pub id: Id,
    pub disk: Disk,
    pub role: Role,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DiskFault {
    Rollback,
    Erasure,
}

/// Numbers are origin indexes; a `u8` is a bit set of them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Write,
    ReplicateTo(usize),
    ReceiveFromStoppedLeader,
    Commit,
    ChangeVoters,
    Campaign,
    RequestVoteFrom(usize),
    WinElection,
    Restart(Option<DiskFault>),
    CatchUpFrom(u8),
    StartRecoveryWith(u8),
    Fence(usize),
    FinishRecovery,
}

#[derive(Clone, Debug, Hash, PartialEq)]
pub struct Cluster {
    pub origins: Vec<Origin>,
    /// The longest log that a leader has committed.
    pub committed: Vec<Entry>,
    pub has_lost_entries: bool,
    stopped_leader: Option<Disk>,
}

pub fn get_voter_sets(log: &[Entry]) -> &[Vec<Id>] {
    let entry = log.iter().rfind(|entry| !entry.voter_sets.is_empty());
    entry.map_or(&[], |entry| &entry.voter_sets)
}

fn has_quorum(log: &[Entry], is_counted: impl Fn(&Id) -> bool) -> bool {
    let is_majority =
        |ids: &Vec<Id>| ids.iter().filter(|id| is_counted(id)).count() > ids.len() / 2;
    get_voter_sets(log).iter().all(is_majority)
}

fn is_voter(log: &[Entry], id: Id) -> bool {
    get_voter_sets(log).iter().any(|ids| ids.contains(&id))
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Origin {
    fn append_entry(&mut self, voter_sets: Vec<Vec<Id>>) {
        self.disk.log.push(Entry {
            leader: self.disk.vote,
            voter_sets,
        });
    }

    fn accept_vote(&mut self, vote: Vote) -> Option<()> {
        require(
            vote >= self.disk.vote
                && !matches!(self.role, Role::CatchingUp | Role::Coordinator { .. }),
        )?;
        (self.disk.vote, self.role) = (vote, Role::Follower);
        Some(())
    }

    fn accept_log(&mut self, leader: &Disk) -> Option<()> {
        self.accept_vote(leader.vote)?;
        if !self.disk.log.starts_with(&leader.log) {
            self.disk.log = leader.log.clone();
        }
        Some(())
    }

    pub fn get_position(&self) -> Position {
        let committed_length = match self.role {
            Role::Leader {
                committed_length, ..
            } => committed_length,
            _ => 0,
        };
        Position {
            acknowledged: None,
            last_change_index: None,
            node_id: convert_id(self.id),
            vote: Some(convert_vote(self.disk.vote)),
            last_log_id: get_last_log_id(&self.disk.log),
            committed: get_last_log_id(&self.disk.log[..committed_length]),
        }
    }
}

impl Cluster {
    /// Origin 0 leads, and the first membership is committed.
    pub fn new(count: u8) -> Self {
        let ids = Vec::from_iter((0..count).map(|index| (index, 0)));
        let log = vec![Entry {
            leader: (0, 1, ids[0]),
            voter_sets: vec![ids.clone()],
        }];
        let disk = Disk {
            log: log.clone(),
            vote: log[0].leader,
            condition: DiskCondition::Intact,
        };
        let mut origins = Vec::from_iter(ids.into_iter().map(|id| Origin {
            id,
            disk: disk.clone(),
            role: Role::Follower,
        }));
        origins[0].role = Role::Leader {
            matched: BTreeMap::new(),
            committed_length: 1,
        };
        Self {
            origins,
            committed: log,
            has_lost_entries: false,
            stopped_leader: None,
        }
    }

    fn stop_incarnation(&mut self, origin: &mut Origin, design: Design) {
        if matches!(origin.role, Role::Leader { .. })
            && !self.committed.starts_with(&origin.disk.log)
        {
            self.stopped_leader = Some(origin.disk.clone());
        }
        origin.role = if design == Design::CatchUpFirst {
            Role::CatchingUp
        } else {
            Role::Follower
        };
        if matches!(design, Design::Shipped | Design::RecoverWithMajority) {
            origin.id.1 += 1;
            let last_leader = origin
                .disk
                .log
                .last()
                .map(|entry| entry.leader)
                .unwrap_or_default();
            origin.disk.vote = last_leader.max((origin.disk.vote.0, 0, (0, 0)));
        }
    }

    fn select_origins(&self, bits: u8) -> impl Iterator<Item = &Origin> + Clone {
        self.origins
            .iter()
            .filter(move |origin| bits & 1 << origin.id.0 != 0)
    }

    /// Returns `None`, and changes nothing, if the origin at `index` cannot take `step`.
    pub fn take_step(&mut self, index: usize, step: Step, design: Design) -> Option<()> {
        let mut origin = self.origins[index].clone();
        let Origin { id, disk, role } = &mut origin;
        let is_majority = |bits: u8| bits.count_ones() as usize > self.origins.len() / 2;
        match (step, role) {
            (Step::Write, Role::Leader { .. }) => origin.append_entry(Vec::new()),
            (
                Step::ReplicateTo(target),
                Role::Leader {
                    matched,
                    committed_length,
                },
            ) => {
                let follower = &mut self.origins[target];
                follower.accept_log(disk)?;
                if is_voter(&disk.log[..*committed_length], follower.id) {
                    follower.disk.condition = DiskCondition::Intact;
                }
                if disk.log.len() > *committed_length || !is_voter(&disk.log, follower.id) {
                    matched.insert(follower.id, disk.log.len());
                }
            }
            (Step::ReceiveFromStoppedLeader, _) => {
                origin.accept_log(self.stopped_leader.as_ref()?)?
            }
            (
                Step::Commit,
                Role::Leader {
                    matched,
                    committed_length,
                },
            ) => {
                *committed_length = (*committed_length + 1..=disk.log.len()).rfind(|length| {
                    disk.log[length - 1].leader == disk.vote
                        && has_quorum(&disk.log, |voter| {
                            voter == id || matched.get(voter) >= Some(length)
                        })
                })?;
                matched.retain(|id, length| length > committed_length || !is_voter(&disk.log, *id));
                let committed = &disk.log[..*committed_length];
                if !self.committed.starts_with(committed) {
                    self.has_lost_entries |= !committed.starts_with(&self.committed);
                    self.committed = committed.to_vec();
                }
            }
            (
                Step::ChangeVoters,
                Role::Leader {
                    matched,
                    committed_length,
                },
            ) => {
                let (committed, voter_sets) =
                    (&disk.log[..*committed_length], get_voter_sets(&disk.log));
                require(
                    committed.last()?.leader == disk.vote
                        && get_voter_sets(committed) == voter_sets,
                )?;
                let find_successor = |voter: &Id| {
                    *matched
                        .keys()
                        .rfind(|id| id.0 == voter.0)
                        .unwrap_or(voter)
                        .max(voter)
                };
                let voters = Vec::from_iter(voter_sets.last()?.iter().map(find_successor));
                let next = match voter_sets.contains(&voters) {
                    true => vec![voters],
                    false => vec![voter_sets[0].clone(), voters],
                };
                require(next != voter_sets)?;
                origin.append_entry(next);
            }
            (Step::Campaign, Role::Follower | Role::Candidate { .. })
                if is_voter(&disk.log, *id) =>
            {
                let (epoch, term, _) = disk.vote;
                disk.vote = (epoch, term + 1, *id);
                origin.role = Role::Candidate {
                    grants: [*id].into(),
                };
            }
            (Step::RequestVoteFrom(target), Role::Candidate { grants }) => {
                let voter = &mut self.origins[target];
                require(
                    is_voter(&disk.log, voter.id)
                        && get_last_log_id(&voter.disk.log) <= get_last_log_id(&disk.log),
                )?;
                voter.accept_vote(disk.vote)?;
                grants.insert(voter.id);
            }
            (Step::WinElection, Role::Candidate { grants })
                if has_quorum(&disk.log, |voter| grants.contains(voter)) =>
            {
                origin.role = Role::Leader {
                    matched: BTreeMap::new(),
                    committed_length: 0,
                };
                origin.append_entry(Vec::new());
            }
            (Step::Restart(fault), _) => {
                self.stop_incarnation(&mut origin, design);
                match fault {
                    Some(DiskFault::Rollback) => {
                        origin.disk = Self::new(self.origins.len() as u8).origins.remove(0).disk
                    }
                    Some(DiskFault::Erasure) => origin.disk = Disk::default(),
                    None => {}
                }
            }
            (Step::CatchUpFrom(bits), Role::CatchingUp) if is_majority(bits) => {
                let sources = self.select_origins(bits);
                require(
                    sources
                        .clone()
                        .all(|source| source.role != Role::CatchingUp),
                )?;
                let disks = sources
                    .chain([&self.origins[index]])
                    .map(|source| &source.disk);
                disk.vote = disks.clone().map(|disk| disk.vote).max()?;
                disk.log = disks
                    .max_by_key(|disk| get_last_log_id(&disk.log))?
                    .log
                    .clone();
                origin.role = Role::Follower;
            }
            // Any origin may start at any time, because its survey may be out of date.
            (Step::StartRecoveryWith(bits), _) if bits & 1 << index != 0 && is_majority(bits) => {
                let surveyed = Vec::from_iter(self.select_origins(bits).map(|other| other.id));
                let is_complete = surveyed.len() == self.origins.len();
                require(
                    design == Design::RecoverWithMajority
                        || (design == Design::Shipped && is_complete),
                )?;
                let epoch = 1 + self
                    .select_origins(bits)
                    .map(|other| other.disk.vote.0)
                    .max()?;
                self.stop_incarnation(&mut origin, design);
                origin.disk.vote = (epoch, 0, (0, 0));
                origin.role = Role::Coordinator {
                    surveyed,
                    fenced: [(origin.id, origin.disk.clone())].into(),
                };
            }
            (Step::Fence(target), Role::Coordinator { surveyed, fenced }) => {
                let mut voter = self.origins[target].clone();
                let is_coordinator = matches!(voter.role, Role::Coordinator { .. });
                require(
                    surveyed.contains(&voter.id)
                        && voter.disk.vote.0 < disk.vote.0
                        && !is_coordinator,
                )?;
                self.stop_incarnation(&mut voter, design);
                voter.disk.vote = disk.vote;
                fenced.insert(voter.id, voter.disk.clone());
                self.origins[target] = voter;
            }
            (Step::FinishRecovery, Role::Coordinator { surveyed, fenced }) => {
                let voters = Vec::from_iter(fenced.keys().copied());
                if voters.len() == surveyed.len()
                    && self
                        .make_plan(fenced.iter())
                        .is_ok_and(|plan| plan.coordinator == index.to_string())
                {
                    origin.disk.vote.2 = origin.id;
                    origin.append_entry(vec![voters]);
                }
                origin.role = Role::Follower;
            }
            _ => return None,
        }
        self.origins[index] = origin;
        Some(())
    }

    /// Runs the shipped planner. Origins that are not in `disks` count as lost.
    pub fn make_plan<'a>(
        &self,
        disks: impl Iterator<Item = (&'a Id, &'a Disk)>,
    ) -> Result<Plan, RecoveryError> {
        let reports = BTreeMap::from_iter(disks.map(|(id, disk)| {
            let report = Report {
                node_id: convert_id(*id),
                condition: disk.condition,
                epoch: disk.vote.0.into(),
                last_log_id: get_last_log_id(&disk.log),
                applied: None,
                membership: convert_membership(&disk.log),
                details: Default::default(),
            };
            (id.0.to_string(), report)
        }));
        let names = (0..self.origins.len()).map(|index| index.to_string());
        let lost_origins = names.filter(|name| !reports.contains_key(name)).collect();
        plan_recovery(
            &reports,
            &RecoveryOverride {
                lost_origins,
                accept_data_loss: false,
            },
        )
    }
}

fn convert_id((index, incarnation): Id) -> u64 {
    u64::from(index) << 8 | u64::from(incarnation)
}

fn convert_vote((epoch, term, id): Vote) -> LeaderId {
    LeaderId {
        term: u64::from(epoch) * TERMS_PER_EPOCH + u64::from(term),
        node_id: convert_id(id),
    }
}

pub fn get_last_log_id(log: &[Entry]) -> Option<LogId> {
    Some(LogId::new(
        convert_vote(log.last()?.leader),
        log.len() as u64 - 1,
    ))
}

pub fn convert_membership(log: &[Entry]) -> Membership {
    let voter_sets = get_voter_sets(log);
    let members = BTreeMap::from_iter(voter_sets.iter().flatten().map(|id| {
        let endpoint = Endpoint {
            name: id.0.to_string(),
            address: String::new(),
        };
        (
            convert_id(*id),
            Member {
                endpoint,
                admission_index: 0,
            },
        )
    }));
    let convert_ids = |ids: &Vec<Id>| ids.iter().copied().map(convert_id).collect();
    Membership::new(voter_sets.iter().map(convert_ids).collect(), members).unwrap()
}
