//! Answers the probes of another origin's barrier on a thread that does nothing else. An answer then
//! takes one read and one write, and waits for no other work of this origin.

use std::{
    os::fd::AsFd,
    sync::{Arc, mpsc},
};

use bytes::BytesMut;
use splitkey_link::{RelayStream, ServerStream};
use tokio::sync::oneshot;

use crate::consensus::{
    barrier::Barrier,
    errors::Reply,
    messages::Request,
    position::Position,
    transport::{Connection, MessageCodec, ShutdownOnDrop, frame_message},
    types::LogId,
};

/// Returns when `connection` fails. Dropping the future closes it. If the process can create no thread,
/// the calling task sends the same replies.
pub async fn serve_probes(
    mut connection: Connection<ServerStream>,
    barrier: Arc<Barrier>,
) -> anyhow::Result<()> {
    if let Ok(responder) = Responder::spawn(barrier.clone()) {
        return responder.serve_connection(connection.into_inner()).await;
    }
    loop {
        let reply = create_reply(connection.receive_message().await?, &barrier)?;
        connection.send_message(&reply).await?;
    }
}

fn create_reply(
    request: Request,
    barrier: &Barrier,
) -> anyhow::Result<Reply<(Position, Option<LogId>)>> {
    anyhow::ensure!(
        matches!(request, Request::GetPosition),
        "a barrier's connection carries only GetPosition"
    );
    let position = barrier.answer_probe();
    Ok(Ok((position, position.acknowledged)))
}

/// A thread that waits for its connection.
struct Responder {
    connection: mpsc::SyncSender<RelayStream>,
    result: oneshot::Receiver<anyhow::Result<()>>,
}

impl Responder {
    fn spawn(barrier: Arc<Barrier>) -> std::io::Result<Self> {
        let ((connection, connections), (result_sender, result)) =
            (mpsc::sync_channel(1), oneshot::channel());
        std::thread::Builder::new()
            .name("barrier".into())
            .spawn(move || {
                if let Ok(stream) = connections.recv() {
                    let _ = result_sender.send(answer_probes(stream, &barrier));
                }
            })?;
        Ok(Self { connection, result })
    }

    async fn serve_connection(self, stream: ServerStream) -> anyhow::Result<()> {
        let stream = RelayStream::from_server(stream)?;
        rustix::io::ioctl_fionbio(&stream, false)?;
        let _socket = ShutdownOnDrop(stream.as_fd().try_clone_to_owned()?);
        self.connection.send(stream)?;
        self.result.await?
    }
}

fn answer_probes(mut stream: RelayStream, barrier: &Barrier) -> anyhow::Result<()> {
    let (mut codec, mut input, mut scratch) = (MessageCodec::default(), BytesMut::new(), [0; 1024]);
    loop {
        stream.receive(&mut scratch, &mut input)?;
        while let Some(request) = codec.take_message(&mut input)? {
            stream.enqueue(&frame_message(&create_reply(request, barrier)?)?)?;
        }
        stream.flush()?;
    }
}
