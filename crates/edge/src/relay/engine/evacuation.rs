//! Takes open connections off origins that are slow, overloaded or distant, while others are not.
//!
//! Only its origin can end a connection cleanly, so the edge asks it to, and the client's next
//! connection is placed anew. Downloads move instead (takeover.rs).

use std::time::{Duration, Instant};

use rand::RngExt;
use splitkey_link::frame::{EdgeFrame, OriginLoad};

use super::Engine;
use crate::metrics;
use crate::relay::{
    ClientSocket, ContentSource, connection::Phase, link::Link, selection::is_equally_near,
    window::TARGET_UTILIZATION,
};

/// The part of an overloaded origin's connections that is drained in a second.
const OVERLOAD_DRAIN_RATIO: f64 = 0.25;
/// The part of a distant origin's connections that returns to a nearer one in a second. At this pace, that
/// origin reports the added load before it is overloaded.
const RETURN_DRAIN_RATIO: f64 = 0.1;
/// A smaller difference of the round trips is not worth a new connection.
const MIN_RETURN_GAIN: Duration = Duration::from_millis(30);

impl<Socket: ClientSocket, Source: ContentSource> Engine<Socket, Source> {
    /// Advances the trial that is due, if any.
    pub(super) fn detect_outliers(&mut self, now: Instant) {
        if self
            .outlier_detector
            .get_deadline()
            .is_none_or(|time| now < time)
        {
            return;
        }
        let (mut evidence, mut confirmed_indexes) = (Vec::new(), Vec::new());
        for (index, link) in &mut self.links {
            let is_comparable = link.is_comparable();
            let link_evidence = &mut link.candidate.evidence;
            confirmed_indexes.extend(link_evidence.is_confirmed_outlier().then_some(index));
            evidence.extend(is_comparable.then_some(link_evidence));
        }
        let needs_pings = self.outlier_detector.advance_trial(&mut evidence, now);
        let mut has_new_outlier = false;
        for (index, link) in &mut self.links {
            if needs_pings && link.candidate.evidence.is_probed {
                link.sample_delay(now);
            }
            let origin = &link.candidate;
            if origin.evidence.is_confirmed_outlier() && !confirmed_indexes.contains(&index) {
                (metrics::SLOW_VERDICTS.with_label_values(&[&*origin.origin.name])).inc();
                has_new_outlier = true;
            }
        }
        self.has_report_change = true;
        if has_new_outlier {
            self.download_deadline = Some(now);
            self.drain_connections();
        }
    }

    /// Call it once a second.
    pub(super) fn drain_connections(&mut self) {
        let ratios = (self.links.iter())
            .filter_map(|(index, link)| Some((index, self.get_drain_ratio(link)?)));
        for (link_index, ratio) in Vec::from_iter(ratios) {
            for index in self.find_connections(link_index) {
                let connection = &self.connections[index];
                if let (Phase::Relaying, Some(route), false) = (
                    &connection.phase,
                    connection.route,
                    connection.can_move_freely(),
                ) && self.random.random_bool(ratio)
                {
                    self.links[link_index].send(route.id, EdgeFrame::DrainConnection);
                }
            }
        }
    }

    /// Whether `link` is a confirmed outlier, and an origin with room is nearer for that.
    pub(super) fn is_evacuated(&self, link: &Link) -> bool {
        link.candidate.evidence.is_confirmed_outlier()
            && self.iter_spare_links().any(|other| {
                (link
                    .candidate
                    .get_latency()
                    .zip(other.candidate.get_latency()))
                .is_some_and(|(latency, other_latency)| !is_equally_near(latency, other_latency))
            })
    }

    /// Whether a much nearer origin than that of `link` is healthy and lightly loaded, as after its recovery.
    fn has_nearer_origin(&self, link: &Link) -> bool {
        let get_distances = |link: &Link| {
            let round_trip = link.candidate.origin.round_trip.get_estimate();
            round_trip.zip(link.candidate.get_latency())
        };
        self.iter_spare_links().any(|other| {
            let origin = &other.candidate;
            origin.evidence.verdict.is_none()
                && origin.get_utilization().unwrap_or_default() < TARGET_UTILIZATION
                && (get_distances(link).zip(get_distances(other))).is_some_and(|(own, other)| {
                    own.0 >= other.0 + MIN_RETURN_GAIN && !is_equally_near(own.1, other.1)
                })
        })
    }

    fn get_drain_ratio(&self, link: &Link) -> Option<f64> {
        let origin = &link.candidate;
        if !(origin.load.is_extended && link.has_connections && link.is_accepting()) {
            return None;
        } else if self.is_evacuated(link) {
            return Some(1.0);
        }
        let latency = origin.get_latency()?;
        let has_room = |other: &Link| {
            other.candidate.has_under_half_load_of(origin)
                && (other.candidate.get_latency())
                    .is_some_and(|other| is_equally_near(other, latency))
        };
        (origin.load.share < OriginLoad::FULL_SHARE && self.iter_spare_links().any(has_room))
            .then_some(OVERLOAD_DRAIN_RATIO)
            .or_else(|| self.has_nearer_origin(link).then_some(RETURN_DRAIN_RATIO))
    }

    /// Returns the links that would take a drained client's next connection.
    fn iter_spare_links(&self) -> impl Iterator<Item = &Link> {
        self.links.iter().map(|(_, link)| link).filter(|link| {
            let origin = &link.candidate;
            link.is_accepting()
                && origin.has_content()
                && !origin.is_full()
                && origin.load.share == OriginLoad::FULL_SHARE
        })
    }
}
