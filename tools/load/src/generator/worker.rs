//! One thread of the load generator, which runs a shard of the closed or the open loop.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use openssl::ssl::SslContext;
use rand::RngExt;
use rand::rngs::SmallRng;
use splitkey_harness::tls::Mode;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use super::download::{Client, run_download};
use super::recorder::Recorder;
use super::traffic::{Traffic, create_rng};
use super::{Run, Shard};
use crate::report::Report;

#[derive(Clone, Copy, PartialEq)]
pub enum LoopKind {
    Closed,
    Open,
}

pub struct Worker {
    pub run: Arc<Run>,
    pub recorder: RefCell<Recorder>,
    /// Indexed by [`Mode`].
    pub contexts: Vec<SslContext>,
    /// Cancelled when no more downloads may start.
    pub stop: CancellationToken,
    /// Cancelled when downloads in progress must end.
    pub drain_end: CancellationToken,
    kind: LoopKind,
    shard: Shard,
    traffic: Traffic,
}

impl Worker {
    pub fn new(run: Arc<Run>, kind: LoopKind, shard: Shard) -> Result<Self> {
        let options = &run.options;
        let mix = options
            .rate_mix
            .as_ref()
            .filter(|_| kind == LoopKind::Open)
            .unwrap_or(&options.mix);
        let contexts = Mode::ALL.iter().map(|mode| {
            Ok(mode
                .create_context_builder(&run.target.ca_certificate)?
                .build())
        });
        Ok(Self {
            recorder: RefCell::new(Recorder::new(&run)?),
            contexts: contexts.collect::<Result<_>>()?,
            stop: run.stop.child_token(),
            drain_end: run.drain_end.child_token(),
            kind,
            shard,
            traffic: Traffic::new(options, mix)?,
            run,
        })
    }

    pub fn run_to_end(self) -> Result<Report> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let worker = Rc::new(self);
        tokio::task::LocalSet::new().block_on(&runtime, async {
            tokio::task::spawn_local(worker.clone().enforce_deadlines());
            match worker.kind {
                LoopKind::Closed => worker.clone().run_closed_loop().await,
                LoopKind::Open => worker.clone().run_open_loop().await,
            }
        });
        worker.recorder.borrow_mut().take_report()
    }

    async fn enforce_deadlines(self: Rc<Self>) {
        self.stop
            .run_until_cancelled(sleep_until(self.run.get_stop_time()))
            .await;
        if !self.run.options.drain.is_zero() {
            self.stop.cancel();
            sleep(self.run.options.drain).await;
        }
        self.drain_end.cancel();
        self.stop.cancel();
    }

    /// Avoids `failed_address` unless it is the only one.
    pub fn choose_address(
        &self,
        rng: &mut SmallRng,
        failed_address: Option<SocketAddr>,
    ) -> SocketAddr {
        if let (None, Some(address)) = (failed_address, self.run.options.first_address) {
            return address;
        }
        let addresses = &self.run.target.addresses;
        let count = addresses.len();
        match addresses
            .iter()
            .position(|address| Some(*address) == failed_address)
        {
            Some(index) if count > 1 => addresses[(index + rng.random_range(1..count)) % count],
            _ => addresses[rng.random_range(0..count)],
        }
    }

    async fn run_closed_loop(self: Rc<Self>) {
        let mut tasks = JoinSet::new();
        for index in (self.shard.index..self.run.options.clients).step_by(self.shard.count as usize)
        {
            tasks.spawn_local(self.clone().run_client(index));
        }
        tasks.join_all().await;
    }

    async fn run_client(self: Rc<Self>, client_index: u64) {
        let options = &self.run.options;
        let mut rng = create_rng(options.seed, "client", client_index);
        let mut client = Client {
            read_rate: self.traffic.draw_read_rate(&mut rng),
            connection: None,
        };
        let start_time = self.run.start_time
            + options
                .ramp
                .mul_f64(client_index as f64 / options.clients as f64);
        self.stop.run_until_cancelled(sleep_until(start_time)).await;
        let indexes =
            (client_index..options.downloads.unwrap_or(u64::MAX)).step_by(options.clients as usize);
        for index in indexes.take_while(|_| !self.stop.is_cancelled()) {
            let file = if options.sequential {
                options.corpus.get_nth_file(index)
            } else {
                self.traffic.draw_file(&mut rng)
            };
            let plan = self
                .traffic
                .plan_download(&mut rng, file, index == client_index);
            run_download(&self, &mut client, &plan, Instant::now()).await;
        }
        client.close_connection().await;
    }

    async fn run_open_loop(self: Rc<Self>) {
        let options = &self.run.options;
        let mut rng = create_rng(options.seed, "open loop", self.shard.index);
        let slots = Arc::new(Semaphore::new(
            options.max_in_flight.div_ceil(self.shard.count) as usize,
        ));
        let idle_clients = Rc::new(RefCell::new(Vec::new()));
        let mut tasks = JoinSet::new();
        let mut arrivals = self.schedule_arrivals();
        while let Some(Some(scheduled_time)) = self.stop.run_until_cancelled(arrivals.recv()).await
        {
            let read_rate = self.traffic.draw_read_rate(&mut rng);
            let file = self.traffic.draw_file(&mut rng);
            let plan = self.traffic.plan_download(&mut rng, file, true);
            let (worker, slots, idle_clients) = (self.clone(), slots.clone(), idle_clients.clone());
            tasks.spawn_local(async move {
                let _slot = slots.acquire().await;
                // A paced client has a socket with a small receive buffer, so it is not pooled.
                let idle_client = idle_clients.borrow_mut().pop_if(|_| read_rate.is_none());
                let mut client = idle_client.unwrap_or(Client {
                    read_rate,
                    connection: None,
                });
                Box::pin(run_download(&worker, &mut client, &plan, scheduled_time)).await;
                if read_rate.is_none() && client.connection.is_some() {
                    idle_clients.borrow_mut().push(client);
                } else {
                    client.close_connection().await;
                }
            });
            while let Some(result) = tasks.try_join_next() {
                result.expect("a download panicked");
            }
        }
        tasks.join_all().await;
    }

    /// Sends each arrival's time from another thread, because Tokio's timers are up to 2 ms late.
    fn schedule_arrivals(&self) -> mpsc::UnboundedReceiver<Instant> {
        let (sender, receiver) = mpsc::unbounded_channel();
        let mut rng = create_rng(self.run.options.seed, "arrivals", self.shard.index);
        let mean_interval =
            Duration::from_secs_f64(self.shard.count as f64 / self.run.options.rate as f64);
        let mut time = self.run.start_time;
        std::thread::spawn(move || {
            loop {
                time += mean_interval.mul_f64(rng.sample(rand_distr::Exp1));
                std::thread::sleep(time - Instant::now());
                if sender.send(time).is_err() {
                    break;
                }
            }
        });
        receiver
    }
}
