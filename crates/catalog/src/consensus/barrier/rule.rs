//! Decides whether the applied state is fresh. No I/O and no clock.

use crate::{
    consensus::{
        position::Position,
        types::{LogId, Membership, is_quorum},
    },
    state::ReadGroups,
};

/// Returns whether `positions` prove that no origin had applied an entry after `applied` before
/// the first of them was sampled. `membership` is the one in force at `applied`.
///
/// The entry after `applied` can only commit on a quorum that intersects every quorum of
/// `membership`. So either of two proofs is enough:
/// - A quorum has no later entry. This needs no leader.
/// - A leader has released no later entry, and a quorum has accepted no later leader. This does not
///   wait for writes in progress.
pub fn is_fresh(applied: Option<LogId>, membership: &Membership, positions: &[Position]) -> bool {
    has_proof(applied, membership, positions, |leader| leader.committed)
}

/// Like [`is_fresh`], but the leader may have released later entries that are neutral. A change of the
/// membership is not neutral.
pub fn has_fresh_responses(
    applied: Option<LogId>,
    membership: &Membership,
    positions: &[Position],
) -> bool {
    has_proof(
        applied,
        membership,
        positions,
        Position::get_last_committed_change,
    )
}

fn has_proof(
    applied: Option<LogId>,
    membership: &Membership,
    positions: &[Position],
    get_required_entry: impl Fn(&Position) -> Option<LogId>,
) -> bool {
    let has_quorum = |is_counted: &dyn Fn(&Position) -> bool| {
        is_quorum(membership.get_joint_config(), |voter| {
            positions
                .iter()
                .any(|position| position.node_id == *voter && is_counted(position))
        })
    };
    has_quorum(&|position| position.last_log_id.max(position.committed) <= applied)
        || positions.iter().any(|leader| {
            leader.is_established_leader()
                && get_required_entry(leader) <= applied
                && has_quorum(&|position| position.vote <= leader.vote)
        })
}

/// Returns whether `positions` prove that no origin had applied a later change of responses than
/// `applied` has before the first of them was sampled. `read_groups` is the state at `applied`.
///
/// The next such change follows a `Prepare` that one member of each of these groups has
/// acknowledged. That `Prepare` is either open at `applied` or after it. The proof leaves out the commits of
/// [open changes](crate::state::OpenChanges), which each request must check.
pub fn is_regionally_fresh(
    applied: Option<LogId>,
    read_groups: &ReadGroups,
    positions: &[Position],
) -> bool {
    let is_current = |node_id| {
        (positions.iter())
            .any(|position| position.node_id == node_id && position.get_acknowledged() <= applied)
    };
    read_groups.get_open_prepare().is_none()
        && (read_groups.get_layout().groups.values())
            .any(|members| members.iter().all(|member| is_current(member.node_id)))
}
