//! Answers the probes of another origin's barrier on a thread that does nothing else. An answer then
//! takes one read and one write, and waits for no other work of this origin.

use std::{
    io::{self, Read, Write},
    net::TcpStream,
    os::fd::AsFd,
    sync::{Arc, mpsc},
};

use splitkey_link::{MessageCipher, RelayStream, ServerStream};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::oneshot,
};

use super::{
    Barrier,
    frames::{EXPORTER_LABEL, ProbeFrame, answer_probe},
};
use crate::consensus::transport::{Connection, ShutdownOnDrop};

/// Returns when `connection` fails. Dropping the future closes it. If the process can create no thread,
/// the calling task sends the same replies.
pub async fn serve_probes(
    connection: Connection<ServerStream>,
    barrier: Arc<Barrier>,
) -> anyhow::Result<()> {
    let mut stream = RelayStream::from_server(connection.into_inner())?;
    let mut cipher = stream.export_cipher(EXPORTER_LABEL)?;
    let socket = stream.get_socket()?.try_clone()?;
    drop(stream);
    if let Ok(responder) = Responder::spawn(barrier.clone()) {
        return responder.serve_connection(socket, cipher).await;
    }
    let (mut socket, mut probe) = (
        tokio::net::TcpStream::from_std(socket)?,
        ProbeFrame::default(),
    );
    loop {
        socket.read_exact(&mut probe).await?;
        let reply = answer_probe(&mut cipher, probe, || barrier.answer_probe())?;
        socket.write_all(&reply).await?;
    }
}

/// A thread that waits for its connection.
struct Responder {
    connection: mpsc::SyncSender<(TcpStream, MessageCipher)>,
    result: oneshot::Receiver<io::Result<()>>,
}

impl Responder {
    fn spawn(barrier: Arc<Barrier>) -> io::Result<Self> {
        let ((connection, connections), (result_sender, result)) =
            (mpsc::sync_channel(1), oneshot::channel());
        std::thread::Builder::new()
            .name("barrier".into())
            .spawn(move || {
                if let Ok((socket, cipher)) = connections.recv() {
                    let _ = result_sender.send(answer_probes(socket, cipher, &barrier));
                }
            })?;
        Ok(Self { connection, result })
    }

    async fn serve_connection(
        self,
        socket: TcpStream,
        cipher: MessageCipher,
    ) -> anyhow::Result<()> {
        socket.set_nonblocking(false)?;
        let _socket = ShutdownOnDrop(socket.as_fd().try_clone_to_owned()?);
        self.connection.send((socket, cipher))?;
        Ok(self.result.await??)
    }
}

fn answer_probes(
    socket: TcpStream,
    mut cipher: MessageCipher,
    barrier: &Barrier,
) -> io::Result<()> {
    let mut probe = ProbeFrame::default();
    loop {
        (&socket).read_exact(&mut probe)?;
        (&socket).write_all(&answer_probe(&mut cipher, probe, || {
            barrier.answer_probe()
        })?)?;
    }
}
