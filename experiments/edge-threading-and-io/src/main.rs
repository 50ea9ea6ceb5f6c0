//! Each request makes a round trip over a shared link to an echo "origin". The server then encrypts
//! that many bytes from a random offset of FILE with the real record layer. Tags are constant and
//! clients discard what they read, so the figures compare designs and are no product figures.

mod content;
mod per_core;
mod stealing;

use std::{
    fs,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    path::PathBuf,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    thread,
    time::Duration,
};

use clap::{Parser, ValueEnum};
use content::{Content, Source};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Design {
    Epoll,
    Uring,
    Stealing,
}

#[derive(Parser)]
struct Options {
    file: PathBuf,
    design: Design,
    source: Source,
    response_kibibytes: usize,
    worker_count: usize,
    connection_count: usize,
}

static RESPONSE_COUNT: AtomicU64 = AtomicU64::new(0);

fn connect_pair() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let peer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let server = listener.accept().unwrap().0;
    server.set_nonblocking(true).unwrap();
    server.set_nodelay(true).unwrap();
    peer.set_nodelay(true).unwrap();
    (server, peer)
}

fn connect_link() -> TcpStream {
    let (link, mut origin) = connect_pair();
    thread::spawn(move || {
        let mut buffer = [0; 65536];
        loop {
            let length = origin.read(&mut buffer).unwrap();
            origin.write_all(&buffer[..length]).unwrap();
        }
    });
    link
}

async fn run_client(socket: TcpStream, wire_length: usize) {
    socket.set_nonblocking(true).unwrap();
    let mut socket = tokio::net::TcpStream::from_std(socket).unwrap();
    let mut buffer = vec![0; 65536];
    loop {
        socket.write_all(&[0; 128]).await.unwrap();
        let mut remaining = wire_length;
        while remaining > 0 {
            remaining -= socket.read(&mut buffer).await.unwrap();
        }
        RESPONSE_COUNT.fetch_add(1, Relaxed);
    }
}

/// Returns the responses so far and the CPU seconds of the server's threads.
fn read_counters() -> (f64, f64) {
    let tasks = fs::read_dir("/proc/self/task").unwrap();
    let nanoseconds: f64 = tasks
        .map(|task| task.unwrap().path())
        .filter(|task| fs::read_to_string(task.join("comm")).unwrap() == "server\n")
        .map(|task| fs::read_to_string(task.join("schedstat")).unwrap())
        .map(|fields| fields.split(' ').next().unwrap().parse::<f64>().unwrap())
        .sum();
    (RESPONSE_COUNT.load(Relaxed) as f64, nanoseconds / 1e9)
}

fn main() {
    let Options {
        file,
        design,
        source,
        response_kibibytes,
        worker_count,
        connection_count,
    } = Options::parse();
    let content: &Content = Box::leak(Box::new(Content::open(
        &file,
        source,
        response_kibibytes << 10,
    )));
    let clients = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(4 * worker_count)
        .enable_io()
        .build()
        .unwrap();
    let groups: Vec<_> = (0..worker_count)
        .map(|_| {
            let sockets = (0..connection_count / worker_count).map(|_| {
                let (server, client) = connect_pair();
                clients.spawn(run_client(client, content.wire_length));
                server
            });
            (connect_link(), sockets.collect::<Vec<_>>())
        })
        .collect();
    if design == Design::Stealing {
        std::mem::forget(stealing::start(groups, content));
    } else {
        for (link, sockets) in groups {
            let builder = thread::Builder::new().name("server".into());
            builder
                .spawn(move || per_core::run(link, sockets, content, design == Design::Uring))
                .unwrap();
        }
    }
    thread::sleep(Duration::from_secs(1));
    let start = read_counters();
    thread::sleep(Duration::from_secs(2));
    let end = read_counters();
    let rate = (end.0 - start.0) / (end.1 - start.1);
    println!(
        "{design:?} {source:?} {response_kibibytes}KiB {worker_count}w {:.3} GB/CPU-s {:.2} cores",
        rate * response_kibibytes as f64 * 1024e-9,
        (end.1 - start.1) / 2.0
    );
    std::process::exit(0);
}
