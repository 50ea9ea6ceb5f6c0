//! Decides for how long a worker leaves its clients' input unread, by the links' read schedules.

use std::{
    mem,
    time::{Duration, Instant},
};

use splitkey_link::frame::{EdgeFrame, LINK_ID};

use super::Engine;
use crate::relay::{ClientSocket, ContentSource};

/// Its remainder divides the origins' default interval in the golden ratio, which spreads the
/// samples evenly over that interval.
pub(in crate::relay) const TIMESTAMP_INTERVAL: Duration = Duration::from_micros(65_528);
/// With fewer requests per link, few would share a write, and timestamps would cost more than they save.
const MIN_REQUESTS_PER_TIMESTAMP: f64 = 16.0;

pub(super) struct Deferral {
    is_sampling: bool,
    sample_time: Instant,
    /// The mean time from the end of a deferral until its input has been sent.
    collection_time: Duration,
}

impl Deferral {
    pub fn new(now: Instant) -> Self {
        Self {
            is_sampling: false,
            sample_time: now,
            collection_time: Duration::ZERO,
        }
    }

    /// Returns the time of the next call of [`Engine::send_timestamps`].
    pub fn get_deadline(&self) -> Option<Instant> {
        (self.is_sampling).then(|| self.sample_time + TIMESTAMP_INTERVAL)
    }
}

impl<Socket: ClientSocket, Source: ContentSource> Engine<Socket, Source> {
    /// Returns the time until which the caller need not accept or read clients, because no origin
    /// would read their input any earlier.
    pub(in crate::relay) fn get_deferral_end(&self, now: Instant) -> Option<Instant> {
        let slack = (self.links.iter())
            .filter(|(_, link)| link.has_connections)
            .map(|(_, link)| link.read_schedule.get_slack(now))
            .min()?;
        let margin = 2 * self.deferral.collection_time;
        (slack > margin).then(|| now + (slack - margin))
    }

    /// Records that the deferred input was sent `duration` after the end of the deferral.
    pub(in crate::relay) fn record_collection_time(&mut self, duration: Duration) {
        let mean = &mut self.deferral.collection_time;
        *mean = (*mean * 15 + duration.min(TIMESTAMP_INTERVAL)) / 16;
    }

    pub(super) fn send_timestamps(&mut self, now: Instant) {
        let elapsed = now - self.deferral.sample_time;
        if elapsed < TIMESTAMP_INTERVAL {
            return;
        }
        let (mut request_count, mut link_count) = (0, 0);
        for (_, link) in &mut self.links {
            request_count += mem::take(&mut link.request_count);
            link_count += u32::from(link.has_connections);
        }
        let timestamp_count = f64::from(link_count) * elapsed.div_duration_f64(TIMESTAMP_INTERVAL);
        let lateness = elapsed.as_nanos() % TIMESTAMP_INTERVAL.as_nanos();
        self.deferral = Deferral {
            is_sampling: request_count as f64 > MIN_REQUESTS_PER_TIMESTAMP * timestamp_count,
            sample_time: now - Duration::from_nanos(lateness as u64),
            // A mean that prevents all deferrals gets no samples to correct it.
            collection_time: self.deferral.collection_time * 7 / 8,
        };
        for (_, link) in &mut self.links {
            if self.deferral.is_sampling && link.has_connections {
                let timestamp = link.read_schedule.get_timestamp(now);
                link.send(LINK_ID, EdgeFrame::Timestamp(timestamp));
            } else {
                link.read_schedule.suspend_predictions();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io,
        ops::Range,
        task::{Context, Poll},
    };

    use bytes::Bytes;
    use splitkey_link::frame::{OriginFrame, ReadTime};
    use splitkey_store::BlobRef;

    use super::*;
    use crate::relay::{RelayConfig, worker::Client};

    struct EmptySource;

    #[test]
    fn retired_link_sends_its_deferred_frames_before_it_closes() {
        let now = Instant::now();
        let mut engine = Engine::<Client, _>::new(RelayConfig::default(), EmptySource, 0, now);
        let link_index = engine.add_link(now);
        engine.links[link_index].handle_input(now);
        engine.retire_link(link_index);
        engine.get_link_output(link_index).clear();
        engine.links[link_index].send_later(1, EdgeFrame::Detach);
        assert_eq!(engine.handle_timeouts(now), None);
        let flush_time = engine.links[link_index].get_flush_time().unwrap();
        assert_eq!(engine.handle_timeouts(flush_time), None);
        engine.get_link_output(link_index).clear();
        assert_eq!(engine.handle_timeouts(flush_time), Some(link_index));
    }

    impl ContentSource for EmptySource {
        type Reader = ();

        fn open_reader(&self, _: BlobRef, _: Range<u64>) {}

        fn poll_read((): &mut (), _: &mut Context, _: u64) -> Poll<io::Result<Bytes>> {
            Poll::Pending
        }
    }

    /// Sends a request on each link every `request_period` microseconds, for 4 s, to origins that
    /// read every 4 ms. `are_answering` tells for each whether it answers timestamps. Returns each
    /// link's count of timestamps, and the deferred share of the last second.
    fn simulate_links(are_answering: &[bool], request_period: u64) -> (Vec<u32>, f64) {
        let start_time = Instant::now();
        let mut engine =
            Engine::<Client, _>::new(RelayConfig::default(), EmptySource, 1, start_time);
        for _ in are_answering {
            engine.add_link(start_time);
        }
        let (mut timestamp_counts, mut deferred_share) = (vec![0; are_answering.len()], 0.0);
        for microseconds in (0..4_000_000).step_by(100) {
            let now = start_time + Duration::from_micros(microseconds);
            engine.send_timestamps(now);
            for (index, timestamp_count) in timestamp_counts.iter_mut().enumerate() {
                if microseconds % request_period == 0 {
                    engine.links[index].send_request(1, EdgeFrame::ClientData(b"GET"), now);
                }
                let output = mem::take(engine.get_link_output(index));
                let (mut output, mut input) = (&output[..], Vec::new());
                while let Some((_, frame)) = EdgeFrame::decode(&mut output).unwrap() {
                    if let EdgeFrame::Timestamp(timestamp) = frame {
                        *timestamp_count += 1;
                        if !are_answering[index] {
                            continue;
                        }
                        let unix_time = (timestamp + 12_345).next_multiple_of(4000);
                        let time = ReadTime {
                            timestamp,
                            unix_time,
                            interval: 4000,
                        };
                        OriginFrame::ReadTime(time).encode(LINK_ID, &mut input);
                    }
                }
                engine
                    .handle_link_input(index, &mut &input[..], now)
                    .unwrap();
            }
            if microseconds >= 3_000_000 && engine.get_deferral_end(now).is_some() {
                deferred_share += 1e-4;
            }
        }
        (timestamp_counts, deferred_share)
    }

    #[test]
    fn input_is_deferred_only_with_frequent_requests_and_a_schedule_for_each_link() {
        assert!(simulate_links(&[true, true], 1000).1 > 0.8);
        assert_eq!(simulate_links(&[true, true], 10_000), (vec![0, 0], 0.0));
        assert_eq!(simulate_links(&[true, false], 1000), (vec![61, 61], 0.0));
    }
}
