//! Sans-I/O table of edges, and the log of membership changes from which deltas are cut.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::{Duration, Instant},
};

use anyhow::ensure;
use splitkey_link::{
    Endpoint, Placement,
    fleet::{Change, Cursor, EdgeStatus, HEARTBEAT_INTERVAL, Heartbeat, Member, MembershipDelta},
};

use super::{forwarding::ForwardedHeartbeat, slow_edges::SlowEdges};

/// An edge without a heartbeat for this long leaves the membership.
const MEMBER_TIMEOUT: Duration = Duration::from_secs(5);
/// An edge without a heartbeat for this long is no longer listed as down.
const STATUS_RETENTION: Duration = Duration::from_hours(24);
/// This long after its first heartbeat, an origin process has heard from every live edge.
const WARM_UP_TIME: Duration = Duration::from_secs(4);
/// Bounds the deltas that one edge can cause in all others.
const MIN_JOIN_INTERVAL: Duration = Duration::from_secs(5);
/// Bounds the rate at which an edge can make the origin send it changes.
const TIME_PER_SENT_CHANGE: Duration = Duration::from_millis(1);
const MAX_LOG_LENGTH: usize = 4096;

pub(super) struct Registry {
    first_heartbeat_time: Option<Instant>,
    /// No member expires before it.
    next_expiry_time: Option<Instant>,
    edges: BTreeMap<String, Edge>,
    revoked: BTreeSet<String>,
    log: ChangeLog,
    pub slow_edges: SlowEdges,
}

struct Edge {
    heartbeat: Heartbeat,
    heartbeat_time: Instant,
    /// The entry that other edges were told, while the edge is a member.
    member: Option<Member>,
    next_join_time: Instant,
    next_delta_time: Instant,
    /// Time and `sent_bytes` from which the next rate is computed.
    rate_sample: (Instant, u64),
    sent_bytes_per_second: u64,
}

struct ChangeLog {
    cursor: Cursor,
    changes: VecDeque<Change>,
}

impl ChangeLog {
    fn push(&mut self, change: Change) {
        if self.changes.len() == MAX_LOG_LENGTH {
            self.changes.pop_front();
        }
        self.changes.push_back(change);
        self.cursor.version += 1;
    }

    fn get_changes_after(&self, cursor: Cursor) -> Option<Vec<Change>> {
        let count = self.cursor.version.checked_sub(cursor.version)?;
        let start = self.changes.len().checked_sub(count.try_into().ok()?)?;
        (cursor.epoch == self.cursor.epoch).then(|| self.changes.range(start..).cloned().collect())
    }
}

impl Registry {
    /// `epoch` is nonzero and unique to this process.
    pub(super) fn new(epoch: u64) -> Self {
        Self {
            first_heartbeat_time: None,
            next_expiry_time: None,
            edges: BTreeMap::new(),
            revoked: BTreeSet::new(),
            slow_edges: SlowEdges::default(),
            log: ChangeLog {
                cursor: Cursor { epoch, version: 0 },
                changes: VecDeque::new(),
            },
        }
    }

    /// `arrival_time` precedes `now` by the time that `heartbeat` has waited for its batch.
    pub(super) fn handle_heartbeat(
        &mut self,
        name: &str,
        heartbeat: Heartbeat,
        arrival_time: Instant,
        now: Instant,
    ) -> anyhow::Result<Option<MembershipDelta>> {
        let cursor = heartbeat.cursor;
        self.record_heartbeat(name, heartbeat, arrival_time, Duration::ZERO, now)?;
        self.expire_edges(now);
        let (Some(cursor), Some(edge)) = (cursor, self.edges.get(name)) else {
            return Ok(None);
        };
        // An edge that already knows the fleet must not replace it with a partial view.
        let is_warm = (self.first_heartbeat_time).is_some_and(|time| now >= time + WARM_UP_TIME);
        if now < edge.next_delta_time
            || !(is_warm || [0, self.log.cursor.epoch].contains(&cursor.epoch))
        {
            return Ok(None);
        }
        let delta = self.create_delta(cursor);
        if let Some(edge) = self.edges.get_mut(name) {
            edge.next_delta_time = now + TIME_PER_SENT_CHANGE * delta.changes.len() as u32;
        }
        Ok(Some(delta))
    }

    /// Takes those that are clearly newer than what is known. Their ages lack the time in transit, so a
    /// copy could otherwise replace a later heartbeat.
    pub(super) fn add_forwarded_heartbeats(
        &mut self,
        heartbeats: Vec<ForwardedHeartbeat>,
        arrival_time: Instant,
        now: Instant,
    ) {
        for forwarded in heartbeats {
            if let Some(time) = arrival_time.checked_sub(forwarded.age) {
                let (name, min_gap) = (&forwarded.edge_name, HEARTBEAT_INTERVAL / 2);
                // The edge may have been revoked meanwhile.
                let _ = self.record_heartbeat(name, forwarded.heartbeat, time, min_gap, now);
            }
        }
    }

    /// Ignores `heartbeat` if it has expired, or if `time` is not at least `min_gap` after the last one's.
    fn record_heartbeat(
        &mut self,
        name: &str,
        heartbeat: Heartbeat,
        time: Instant,
        min_gap: Duration,
        now: Instant,
    ) -> anyhow::Result<()> {
        let (expiry_time, sent_bytes) = (time + MEMBER_TIMEOUT, heartbeat.load.sent_bytes);
        let known_edge = self.edges.get_mut(name);
        if (known_edge.as_ref()).is_none_or(|edge| edge.heartbeat.placement != heartbeat.placement)
        {
            heartbeat.placement.validate()?;
            ensure!(!self.revoked.contains(name), "edge {name} is revoked");
        }
        let edge = match known_edge {
            _ if expiry_time <= now => return Ok(()),
            Some(edge) if time < edge.heartbeat_time + min_gap => return Ok(()),
            Some(edge) => edge,
            None => self.edges.entry(name.to_owned()).or_insert(Edge {
                heartbeat: heartbeat.clone(),
                heartbeat_time: time,
                member: None,
                next_join_time: time,
                next_delta_time: time,
                rate_sample: (time, sent_bytes),
                sent_bytes_per_second: 0,
            }),
        };
        self.first_heartbeat_time.get_or_insert(now);
        self.next_expiry_time = Some(expiry_time.min(self.next_expiry_time.unwrap_or(expiry_time)));
        let elapsed = time - edge.rate_sample.0;
        if elapsed >= HEARTBEAT_INTERVAL / 2 {
            edge.sent_bytes_per_second = (sent_bytes.saturating_sub(edge.rate_sample.1) as f64
                / elapsed.as_secs_f64()) as u64;
            edge.rate_sample = (time, sent_bytes);
        }

        let Placement {
            region,
            link_address,
            ..
        } = &heartbeat.placement;
        let is_listed = (edge.member.as_ref()).is_some_and(|member| {
            member.region == *region && member.endpoint.address == *link_address
        });
        if heartbeat.load.is_draining || self.slow_edges.get_excluded_names().contains(name) {
            edge.leave_membership(&mut self.log);
        } else if !is_listed && time >= edge.next_join_time {
            let member = Member {
                endpoint: Endpoint {
                    name: name.to_owned(),
                    address: link_address.clone(),
                },
                region: region.clone(),
            };
            edge.next_join_time = time + MIN_JOIN_INTERVAL;
            edge.member = Some(member.clone());
            self.log.push(Change::Join(member));
        }
        (edge.heartbeat, edge.heartbeat_time) = (heartbeat, time);
        Ok(())
    }

    fn create_delta(&self, cursor: Cursor) -> MembershipDelta {
        let changes = self.log.get_changes_after(cursor);
        MembershipDelta {
            cursor: self.log.cursor,
            is_snapshot: changes.is_none(),
            changes: changes.unwrap_or_else(|| {
                let members = self.edges.values().filter_map(|edge| edge.member.clone());
                members
                    .map(Change::Join)
                    .chain(self.revoked.iter().cloned().map(Change::Revoke))
                    .chain([Change::Origins(Vec::new())])
                    .collect()
            }),
        }
    }

    /// Visits the edges only if one may have expired, and once in [`MEMBER_TIMEOUT`].
    pub(super) fn expire_edges(&mut self, now: Instant) {
        if self.next_expiry_time.is_none_or(|time| now < time) {
            return;
        }
        let mut next_time = now + MEMBER_TIMEOUT;
        self.edges.retain(|_, edge| {
            match edge.heartbeat_time + MEMBER_TIMEOUT {
                time if time <= now => edge.leave_membership(&mut self.log),
                time => next_time = next_time.min(time),
            }
            now - edge.heartbeat_time < STATUS_RETENTION
        });
        self.next_expiry_time = Some(next_time);
    }

    pub(super) fn exclude_slow_edges(&mut self, now: Instant) {
        if self.slow_edges.is_empty() {
            return;
        }
        let usable_edges = self.edges.iter().filter(|(_, edge)| {
            now - edge.heartbeat_time < MEMBER_TIMEOUT && !edge.heartbeat.load.is_draining
        });
        let usable_names = usable_edges.map(|(name, _)| name.as_str()).collect();
        self.slow_edges.update_exclusions(&usable_names, now);
        for name in self.slow_edges.get_excluded_names() {
            if let Some(edge) = self.edges.get_mut(name) {
                edge.leave_membership(&mut self.log);
            }
        }
    }

    pub(super) fn revoke_edges(&mut self, names: &BTreeSet<String>) {
        for name in names - &self.revoked {
            self.edges.remove(&name);
            self.log.push(Change::Revoke(name.clone()));
            self.revoked.insert(name);
        }
    }

    pub(super) fn has_edge(&self, name: &str) -> bool {
        self.edges.contains_key(name)
    }

    pub(super) fn list_names(&self) -> Vec<String> {
        self.edges.keys().cloned().collect()
    }

    pub(super) fn list_edges(&self, now: Instant) -> Vec<EdgeStatus> {
        let edges = self.edges.iter().map(|(name, edge)| {
            let age = now - edge.heartbeat_time;
            let is_live = age < MEMBER_TIMEOUT;
            let Heartbeat {
                placement:
                    Placement {
                        region,
                        link_address,
                        public_addresses,
                    },
                capacity_bytes_per_second,
                load,
                ..
            } = edge.heartbeat.clone();
            EdgeStatus {
                name: name.clone(),
                region,
                link_address,
                public_addresses,
                capacity_bytes_per_second,
                load,
                sent_bytes_per_second: if is_live {
                    edge.sent_bytes_per_second
                } else {
                    0
                },
                is_live,
                heartbeat_age_seconds: age.as_secs_f64(),
            }
        });
        edges.collect()
    }
}

impl Edge {
    fn leave_membership(&mut self, log: &mut ChangeLog) {
        if let Some(member) = self.member.take() {
            log.push(Change::Leave(member.endpoint.name));
        }
    }
}

#[cfg(test)]
mod tests {
    use splitkey_link::fleet::EdgeLoad;

    use super::*;

    fn create_heartbeat(cursor: Option<Cursor>) -> Heartbeat {
        Heartbeat {
            placement: Placement {
                region: "north".into(),
                link_address: "127.0.0.1:7000".into(),
                public_addresses: Vec::new(),
            },
            capacity_bytes_per_second: None,
            load: EdgeLoad::default(),
            cursor,
        }
    }

    fn request_delta(
        registry: &mut Registry,
        cursor: Cursor,
        now: Instant,
    ) -> Option<MembershipDelta> {
        registry
            .handle_heartbeat("observer", create_heartbeat(Some(cursor)), now, now)
            .unwrap()
    }

    #[test]
    fn deltas_hold_only_the_changes_after_the_cursor() {
        let start = Instant::now();
        let mut registry = Registry::new(1);
        for name in ["a", "b"] {
            registry
                .handle_heartbeat(name, create_heartbeat(None), start, start)
                .unwrap();
        }
        let snapshot = request_delta(&mut registry, Cursor::default(), start).unwrap();
        assert!(snapshot.is_snapshot);
        assert_eq!(
            snapshot
                .changes
                .iter()
                .filter(|change| matches!(change, Change::Join(_)))
                .count(),
            3
        );
        assert_eq!(
            request_delta(&mut registry, snapshot.cursor, start + HEARTBEAT_INTERVAL)
                .unwrap()
                .changes,
            []
        );

        registry.revoke_edges(&["a".into()].into());
        registry.expire_edges(start + MEMBER_TIMEOUT);
        let delta = request_delta(&mut registry, snapshot.cursor, start + MEMBER_TIMEOUT).unwrap();
        assert!(!delta.is_snapshot);
        assert_eq!(
            delta.changes,
            [Change::Revoke("a".into()), Change::Leave("b".into())]
        );
        assert!(
            registry
                .handle_heartbeat(
                    "a",
                    create_heartbeat(None),
                    start + MEMBER_TIMEOUT,
                    start + MEMBER_TIMEOUT
                )
                .is_err()
        );
    }

    #[test]
    fn forwarded_heartbeat_counts_unless_it_is_stale_or_its_edge_is_revoked() {
        let (mut registry, start) = (Registry::new(1), Instant::now());
        registry.revoke_edges(&["revoked".into()].into());
        for (second, age_milliseconds, sent_bytes, expected_bytes) in [
            (0, 300, 1, 1),
            (0, 0, 2, 1),
            (1, 300, 3, 3),
            (20, 6000, 4, 3),
        ] {
            let heartbeats = ["a", "revoked"].map(|name| {
                let mut heartbeat = create_heartbeat(None);
                heartbeat.load.sent_bytes = sent_bytes;
                let (edge_name, age) = (name.into(), Duration::from_millis(age_milliseconds));
                ForwardedHeartbeat {
                    edge_name,
                    heartbeat,
                    age,
                }
            });
            let now = start + Duration::from_secs(second);
            registry.add_forwarded_heartbeats(heartbeats.into(), now, now);
            let edges = registry.list_edges(now).into_iter();
            let edges = Vec::from_iter(edges.map(|edge| (edge.name, edge.load.sent_bytes)));
            assert_eq!(edges, [("a".into(), expected_bytes)]);
        }
    }

    #[test]
    fn heartbeat_is_dated_by_its_arrival_and_replaces_no_later_one() {
        let (mut registry, start) = (Registry::new(1), Instant::now());
        let get_time = |milliseconds| start + Duration::from_millis(milliseconds);
        let mut send_heartbeat = |name, arrival_milliseconds, read_milliseconds, cursor| {
            let times = [arrival_milliseconds, read_milliseconds].map(get_time);
            (registry.handle_heartbeat(name, create_heartbeat(cursor), times[0], times[1])).unwrap()
        };
        send_heartbeat("a", 1000, 1200, None);
        send_heartbeat("a", 900, 1250, None);
        let snapshot = send_heartbeat("observer", 2000, 2000, Some(Cursor::default()));
        let cursor = Some(snapshot.unwrap().cursor);
        send_heartbeat("expired", 0, 5000, None);
        assert_eq!(
            send_heartbeat("observer", 5900, 5999, cursor)
                .unwrap()
                .changes,
            []
        );
        assert_eq!(
            send_heartbeat("observer", 5950, 6000, cursor)
                .unwrap()
                .changes,
            [Change::Leave("a".into())]
        );
    }

    #[test]
    fn restarted_origin_withholds_its_partial_view() {
        let start = Instant::now();
        let mut registry = Registry::new(2);
        let cursor = Cursor {
            epoch: 1,
            version: 1,
        };
        assert_eq!(request_delta(&mut registry, cursor, start), None);
        assert!(
            request_delta(&mut registry, cursor, start + WARM_UP_TIME)
                .unwrap()
                .is_snapshot
        );
    }

    #[test]
    fn flooding_edge_causes_few_changes_and_snapshots() {
        let now = Instant::now();
        let mut registry = Registry::new(1);
        let snapshot_count = (0..1000)
            .filter_map(|index| {
                let mut heartbeat = create_heartbeat(Some(Cursor::default()));
                heartbeat.placement.region = format!("region-{index}");
                heartbeat.load.is_draining = index % 2 == 1;
                registry.handle_heartbeat("a", heartbeat, now, now).unwrap()
            })
            .count();
        assert_eq!((snapshot_count, registry.log.cursor.version), (1, 2));
    }
}
