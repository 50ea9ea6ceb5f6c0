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
    transport::{MessageCodec, ShutdownOnDrop, frame_message},
};

/// A thread that waits for its connection.
pub struct Responder {
    connection: mpsc::SyncSender<RelayStream>,
    result: oneshot::Receiver<anyhow::Result<()>>,
}

impl Responder {
    pub fn spawn(barrier: Arc<Barrier>) -> std::io::Result<Self> {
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

    /// Returns when the connection fails. Dropping the future closes it.
    pub async fn serve_connection(self, stream: ServerStream) -> anyhow::Result<()> {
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
            anyhow::ensure!(
                matches!(request, Request::GetPosition),
                "a barrier's connection carries only GetPosition"
            );
            let position = barrier.answer_probe();
            let reply = Reply::Ok((position, position.acknowledged));
            stream.enqueue(&frame_message(&reply)?)?;
        }
        stream.flush()?;
    }
}
