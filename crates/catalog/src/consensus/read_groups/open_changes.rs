//! The leader's side of a commit that names its paths: `Prepare`, the groups' acknowledgement, and `Commit`.
//! Any number run at once. Raft joins their log writes, and they share rounds of acknowledgements.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::{OnceCell, RwLockReadGuard, oneshot},
    task::JoinHandle,
};

use super::{PrepareError, Regions, describe_silent_groups};
use crate::{
    consensus::{
        catalog::Catalog,
        errors::ProposeError,
        leader::{LeaderReply, write_proposal},
        node::{Node, Raft},
        storage::Applied,
        types::Proposal,
    },
    state::{Command, OpenChangeCommand, Outcome, SubtreeSet},
};

/// An acknowledgement stops a group's barriers until its members have applied the entry. Raft's notice of the
/// commit travels the same way, so this is the time that they get for that (journal/publish-rate.md).
const APPLY_TIME: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct ChangeTracker {
    /// The open changes that a task of this origin will close.
    owned_numbers: Mutex<BTreeSet<u64>>,
    /// Those that had no owner at the last tick. A new one has none until its task learns its number.
    unowned_numbers: Mutex<BTreeSet<u64>>,
    last_round: Mutex<std::sync::Weak<Round>>,
}

/// Has every group acknowledge `applied`, and with it the `Prepare` of each change that is open there.
struct Round {
    applied: Arc<Applied>,
    silent_regions: OnceCell<Regions>,
}

/// An open change that a task of this origin will close.
pub(super) struct OwnedChange<'a> {
    tracker: &'a ChangeTracker,
    number: u64,
    _admission: RwLockReadGuard<'a, ()>,
}

impl OwnedChange<'_> {
    pub async fn commit(
        self,
        raft: &Raft,
        command: Command,
        voters_version: Option<u64>,
    ) -> LeaderReply {
        let commit = OpenChangeCommand::Commit(self.number, command.into());
        write_proposal(raft, Proposal::new(&commit.into(), voters_version)).await
    }
}

/// A commit whose `Prepare` runs before its command is known. Dropping it aborts that change.
pub struct PreparedCommit {
    catalog: Catalog,
    /// The command that opens the publication, and its reply if the task has written it.
    begin: Option<(Command, oneshot::Receiver<LeaderReply>)>,
    /// Takes the command and the version of the voters.
    command_sender: oneshot::Sender<(Command, u64)>,
    task: JoinHandle<LeaderReply>,
}

impl Catalog {
    /// If this origin leads, proposes `begin` and has the read groups acknowledge a change of `paths` in the
    /// background. `None` stands for a change of any response, which is prepared only at its commit.
    pub fn prepare_commit(&self, begin: Command, paths: Option<SubtreeSet>) -> PreparedCommit {
        let (node, (command_sender, command)) = (self.node.clone(), oneshot::channel());
        let (begin_sender, begin_reply) = oneshot::channel();
        let pending_begin = (begin.clone(), begin_reply);
        let task = self.runtime.spawn(async move {
            let applied = node.storage.state.get_applied();
            let paths = paths.filter(|_| {
                !applied.catalog.get_read_groups().is_empty()
                    && applied.catalog.get_format_version() >= begin.get_format_version()
            });
            drop(applied);
            let Some((paths, (raft, metrics))) = paths.zip(node.get_leadership()) else {
                return LeaderReply::NotLeader;
            };
            let Ok(guard) = node.preview_command(&raft, &begin).await else {
                return LeaderReply::NotLeader;
            };
            let write_begin = async {
                let (_guard, proposal) = (guard, Proposal::new(&begin, None));
                let reply = node.write_if_space_remains(&raft, &metrics, proposal).await;
                let _ = begin_sender.send(reply);
            };
            // Raft sends and syncs the entries of one poll together.
            let change = match tokio::join!(write_begin, node.open_change(&raft, paths)).1 {
                Ok(change) => change,
                Err(error) => return error.into_reply(),
            };
            match command
                .await
                .ok()
                .filter(|_| node.check_not_replaced().is_ok())
            {
                Some((command, version)) => match node.preview_command(&raft, &command).await {
                    Ok(_guard) => change.commit(&raft, command, Some(version)).await,
                    Err(reply) => reply,
                },
                None => {
                    let abort = OpenChangeCommand::Abort(vec![change.number]);
                    let _ = node.write_group_command(&raft, abort).await;
                    LeaderReply::NotLeader
                }
            }
        });
        PreparedCommit {
            catalog: self.clone(),
            begin: Some(pending_begin),
            command_sender,
            task,
        }
    }
}

impl PreparedCommit {
    /// Like [`Catalog::propose`] for the `begin` of [`Catalog::prepare_commit`]. Call it once.
    pub async fn propose_begin(&mut self) -> Result<Outcome, ProposeError> {
        let (begin, reply) = self.begin.take().expect("`begin` is proposed once");
        match reply.await {
            Ok(LeaderReply::Finished(Ok(Some(outcome)))) => Ok(outcome),
            Ok(LeaderReply::Finished(Err(error))) => Err(error),
            _ => self.catalog.propose(begin).await,
        }
    }

    /// Like [`Catalog::propose_for_voters`], which it calls if the `Prepare` is of no use.
    pub async fn commit(
        self,
        command: Command,
        voters_version: u64,
    ) -> Result<Outcome, ProposeError> {
        let _ = self.command_sender.send((command.clone(), voters_version));
        match (self.task.await).map_err(|error| ProposeError::Unknown(error.to_string()))? {
            LeaderReply::Finished(Ok(Some(outcome))) => Ok(outcome),
            LeaderReply::Finished(Err(error)) => Err(error),
            LeaderReply::Finished(Ok(None)) | LeaderReply::NotLeader => {
                self.catalog
                    .propose_for_voters(command, voters_version)
                    .await
            }
        }
    }
}

impl Drop for OwnedChange<'_> {
    fn drop(&mut self) {
        self.tracker.owned_numbers.lock().remove(&self.number);
    }
}

impl Round {
    fn has_change(&self, number: u64) -> bool {
        (self.applied.catalog.get_open_changes()).covers(number, &SubtreeSet::default())
    }
}

impl Node {
    /// Returns a running round whose state has the change `number`, or else a new one.
    fn join_round(&self, number: u64) -> Option<Arc<Round>> {
        let mut last_round = self.change_tracker.last_round.lock();
        let round = (last_round
            .upgrade()
            .filter(|round| round.has_change(number)))
        .unwrap_or_else(|| {
            Arc::new(Round {
                applied: self.storage.state.get_applied(),
                silent_regions: OnceCell::new(),
            })
        });
        *last_round = Arc::downgrade(&round);
        round.has_change(number).then_some(round)
    }

    /// Returns a change of at most `paths` that every group has acknowledged.
    pub(super) async fn open_change(
        &self,
        raft: &Raft,
        paths: SubtreeSet,
    ) -> Result<OwnedChange<'_>, PrepareError> {
        self.check_silent_groups(|_| true).await?;
        let admission = self.admit_path_change(raft).await;
        let prepare = OpenChangeCommand::Prepare(paths.into());
        let number = self.write_group_command(raft, prepare).await?;
        let tracker = &self.change_tracker;
        tracker.owned_numbers.lock().insert(number);
        let change = OwnedChange {
            tracker,
            number,
            _admission: admission,
        };
        let round = self.join_round(number).ok_or(PrepareError::NotLeader)?;
        let silent = (round.silent_regions)
            .get_or_init(async || {
                self.wait_for_short_backlogs(raft).await;
                tokio::time::sleep(APPLY_TIME).await;
                self.list_silent_groups(&round.applied, |_| true).await
            })
            .await;
        if !silent.is_empty() {
            self.silent_regions.lock().extend(silent.clone());
            let abort = OpenChangeCommand::Abort(vec![number]);
            self.write_group_command(raft, abort).await?;
            let layout = round.applied.catalog.get_read_groups().get_layout();
            return Err(PrepareError::Refused(describe_silent_groups(
                layout, silent,
            )));
        }
        Ok(change)
    }

    /// Closes the changes of earlier leaders, of cancelled tasks and of commits that the log has skipped.
    pub(super) async fn abort_unowned_changes(&self, raft: &Raft) -> Result<(), PrepareError> {
        let (tracker, applied) = (&self.change_tracker, self.storage.state.get_applied());
        let open = BTreeSet::from_iter(applied.catalog.get_open_changes().iter_numbers());
        let unowned = &open - &*tracker.owned_numbers.lock();
        let earlier = std::mem::replace(&mut *tracker.unowned_numbers.lock(), unowned.clone());
        let numbers = Vec::from_iter(&unowned & &earlier);
        if !numbers.is_empty() {
            self.write_group_command(raft, OpenChangeCommand::Abort(numbers))
                .await?;
        }
        Ok(())
    }
}
