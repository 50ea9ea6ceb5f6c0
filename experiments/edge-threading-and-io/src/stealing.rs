//! One task per connection and per link on tokio's work-stealing scheduler.

use std::{cell::RefCell, collections::VecDeque, sync::Arc};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    runtime::{Builder, Runtime},
    sync::{Notify, mpsc},
};

use crate::content::{Content, WRITE_LENGTH};

thread_local! {
    static BUFFERS: RefCell<[Vec<u8>; 2]> = RefCell::new([vec![0; WRITE_LENGTH], vec![0; 2 * WRITE_LENGTH]]);
}

pub fn start(
    groups: Vec<(std::net::TcpStream, Vec<std::net::TcpStream>)>,
    content: &'static Content,
) -> Runtime {
    let runtime = Builder::new_multi_thread()
        .worker_threads(groups.len())
        .thread_name("server")
        .enable_io()
        .build()
        .unwrap();
    for (link, sockets) in groups {
        let (sender, receiver) = mpsc::unbounded_channel();
        runtime.spawn(run_link(link, receiver));
        for socket in sockets {
            runtime.spawn(run_connection(socket, sender.clone(), content));
        }
    }
    runtime
}

async fn run_link(link: std::net::TcpStream, mut requests: mpsc::UnboundedReceiver<Arc<Notify>>) {
    let mut link = TcpStream::from_std(link).unwrap();
    let (mut waiting, mut batch, mut buffer) =
        (VecDeque::<Arc<Notify>>::new(), Vec::new(), [0; 4096]);
    loop {
        tokio::select! {
            count = requests.recv_many(&mut batch, 4096) => {
                waiting.extend(batch.drain(..));
                link.write_all(&buffer[..count]).await.unwrap();
            }
            count = link.read(&mut buffer) => waiting.drain(..count.unwrap()).for_each(|reply| reply.notify_one()),
        }
    }
}

async fn run_connection(
    socket: std::net::TcpStream,
    link: mpsc::UnboundedSender<Arc<Notify>>,
    content: &Content,
) {
    let mut socket = TcpStream::from_std(socket).unwrap();
    let reply = Arc::new(Notify::new());
    while socket.read(&mut [0; 256]).await.unwrap() > 0 {
        link.send(reply.clone()).unwrap();
        reply.notified().await;
        let mut response = content.start_response();
        while response.unsent_length > 0 {
            response.unsent_length -= std::future::poll_fn(|context| {
                std::task::ready!(socket.poll_write_ready(context))?;
                BUFFERS.with_borrow_mut(|[scratch, wire]| {
                    content.encrypt(&[response], scratch, wire);
                    let wire = &wire[..content.get_write_length(response)];
                    tokio::io::AsyncWrite::poll_write(
                        std::pin::Pin::new(&mut socket),
                        context,
                        wire,
                    )
                })
            })
            .await
            .unwrap();
        }
    }
}
