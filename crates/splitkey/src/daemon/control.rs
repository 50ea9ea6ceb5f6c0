//! A node's control socket, through which `splitkey reload`, `splitkey restart` and a successor reach it.
//!
//! The socket is abstract and named after the configuration file. Only root and the node's own user
//! may use it. Each message is one JSON value, with descriptors attached.

use std::{
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    os::{
        fd::{AsFd, OwnedFd},
        unix::{ffi::OsStrExt, fs::MetadataExt},
    },
    path::Path,
    time::Duration,
};

use anyhow::{Context, ensure};
use rustix::{
    net::{
        self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags,
        SendAncillaryBuffer, SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags,
        SocketType, UCred,
    },
    process::geteuid,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::Interest,
    net::UnixStream,
    time::{sleep, timeout},
};

const MAX_MESSAGE_LENGTH: usize = 64 << 10;
const MAX_DESCRIPTOR_COUNT: usize = 64;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the log lines that other local users can cause.
const REFUSAL_DELAY: Duration = Duration::from_millis(100);
const BACKLOG: i32 = 16;
const FLAGS: SocketFlags = SocketFlags::CLOEXEC.union(SocketFlags::NONBLOCK);

/// The first message of a connection. Processes of different releases exchange these.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    Reload,
    /// Asks the node to start its own successor.
    Restart,
    /// From a successor, with the name in its credential. It gets a [`Reply`] with the control
    /// socket and the listeners, and sends one once it serves or has failed.
    TakeOver {
        name: String,
    },
    /// From a successor that failed before it could take over.
    ReportFailure {
        error: String,
    },
}

/// A message for the operator, or an error.
pub type Reply = Result<String, String>;

pub fn create_reply(result: anyhow::Result<String>) -> Reply {
    result.map_err(|error| format!("{error:#}"))
}

/// The directory's inode tells apart containers that use one path in one network namespace.
fn compute_address(config_file: &Path) -> anyhow::Result<SocketAddrUnix> {
    let file = std::path::absolute(config_file)?;
    let (directory, name) = (file.parent().zip(file.file_name()))
        .with_context(|| format!("{} is not a file", file.display()))?;
    let metadata =
        (directory.metadata()).with_context(|| format!("cannot read {}", file.display()))?;
    let name_hash = blake3::hash(name.as_bytes()).to_hex();
    let name = format!(
        "splitkey/{}/{}/{}",
        metadata.dev(),
        metadata.ino(),
        &name_hash[..16]
    );
    Ok(SocketAddrUnix::new_abstract_name(name.as_bytes())?)
}

fn create_socket() -> io::Result<OwnedFd> {
    Ok(net::socket_with(
        AddressFamily::UNIX,
        SocketType::SEQPACKET,
        FLAGS,
        None,
    )?)
}

/// tokio has no type for packet sockets, so a `UnixStream` supplies only their readiness.
fn register_socket(socket: OwnedFd) -> io::Result<UnixStream> {
    UnixStream::from_std(socket.into())
}

pub struct ControlListener(UnixStream);

impl ControlListener {
    pub fn bind(config_file: &Path) -> anyhow::Result<Self> {
        let socket = create_socket()?;
        net::bind(&socket, &compute_address(config_file)?).context(
            "cannot create the control socket; if a node is running with this file, \
             `splitkey restart` replaces it",
        )?;
        net::listen(&socket, BACKLOG)?;
        Ok(Self::from_descriptor(socket)?)
    }

    pub fn from_descriptor(socket: OwnedFd) -> io::Result<Self> {
        Ok(Self(register_socket(socket)?))
    }

    pub fn duplicate_socket(&self) -> io::Result<OwnedFd> {
        self.0.as_fd().try_clone_to_owned()
    }

    /// Skips connections that fail, stay silent or come from another user.
    pub async fn receive_request(&self) -> (ControlStream, Request) {
        loop {
            match self.try_receive_request().await {
                Ok(request) => return request,
                Err(error) => {
                    tracing::warn!("control connection refused: {error:#}");
                    sleep(REFUSAL_DELAY).await;
                }
            }
        }
    }

    async fn try_receive_request(&self) -> anyhow::Result<(ControlStream, Request)> {
        let accept = || Ok(net::accept_with(&self.0, FLAGS)?);
        let stream = ControlStream::new(self.0.async_io(Interest::READABLE, accept).await?)?;
        let user = stream.peer.uid;
        if !user.is_root() && user != geteuid() {
            let error = format!("user {} is neither root nor the node's user", user.as_raw());
            // Closing a socket with unread input would replace the reply with a reset.
            let _ = timeout(REFUSAL_DELAY, stream.receive::<Request>()).await;
            stream.send_reply(Err(error.clone())).await;
            anyhow::bail!(error);
        }
        let (request, _) = timeout(REQUEST_TIMEOUT, stream.receive()).await??;
        Ok((stream, request))
    }
}

pub struct ControlStream {
    socket: UnixStream,
    pub peer: UCred,
}

impl ControlStream {
    fn new(socket: OwnedFd) -> io::Result<Self> {
        Ok(Self {
            peer: net::sockopt::socket_peercred(&socket)?,
            socket: register_socket(socket)?,
        })
    }

    pub fn connect(config_file: &Path) -> anyhow::Result<Self> {
        let socket = create_socket()?;
        net::connect(&socket, &compute_address(config_file)?).with_context(|| {
            format!(
                "no node that accepts commands is running with {}",
                config_file.display()
            )
        })?;
        Ok(Self::new(socket)?)
    }

    pub async fn send(
        &self,
        message: &impl Serialize,
        descriptors: &[OwnedFd],
    ) -> anyhow::Result<()> {
        let bytes = serde_json::to_vec(message)?;
        let descriptors = Vec::from_iter(descriptors.iter().map(AsFd::as_fd));
        ensure!(
            descriptors.len() <= MAX_DESCRIPTOR_COUNT,
            "cannot pass more than {MAX_DESCRIPTOR_COUNT} sockets"
        );
        let send = || {
            let mut space =
                [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTOR_COUNT))];
            let mut ancillary = SendAncillaryBuffer::new(&mut space);
            ancillary.push(SendAncillaryMessage::ScmRights(&descriptors));
            Ok(net::sendmsg(
                &self.socket,
                &[IoSlice::new(&bytes)],
                &mut ancillary,
                SendFlags::NOSIGNAL,
            )?)
        };
        self.socket.async_io(Interest::WRITABLE, send).await?;
        Ok(())
    }

    /// The other process may have given up, which is no error of this one.
    pub async fn send_reply(&self, reply: Reply) {
        let _ = self.send(&reply, &[]).await;
    }

    pub async fn receive<T: DeserializeOwned>(&self) -> anyhow::Result<(T, Vec<OwnedFd>)> {
        let (mut bytes, mut descriptors) = (vec![0; MAX_MESSAGE_LENGTH], Vec::new());
        let receive = || {
            let mut space =
                [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTOR_COUNT))];
            let mut ancillary = RecvAncillaryBuffer::new(&mut space);
            let buffers = &mut [IoSliceMut::new(&mut bytes)];
            let received = net::recvmsg(
                &self.socket,
                buffers,
                &mut ancillary,
                RecvFlags::CMSG_CLOEXEC,
            )?;
            for message in ancillary.drain() {
                if let RecvAncillaryMessage::ScmRights(received) = message {
                    descriptors.extend(received);
                }
            }
            Ok(received.bytes)
        };
        let length = self.socket.async_io(Interest::READABLE, receive).await?;
        ensure!(length > 0, "the other process has exited");
        Ok((serde_json::from_slice(&bytes[..length])?, descriptors))
    }

    /// Turns an error reply into an error.
    pub async fn receive_reply(&self) -> anyhow::Result<(String, Vec<OwnedFd>)> {
        let (reply, descriptors) = self.receive::<Reply>().await?;
        Ok((reply.map_err(anyhow::Error::msg)?, descriptors))
    }

    /// Returns once the other process has exited.
    pub async fn wait_for_close(&self) {
        while self.receive::<serde_json::Value>().await.is_ok() {}
    }
}

/// Sends `request` to the node that runs with `config_file`, and returns its answer.
pub async fn send_request(config_file: &Path, request: Request) -> anyhow::Result<String> {
    let stream = ControlStream::connect(config_file)?;
    stream.send(&request, &[]).await?;
    Ok(stream.receive_reply().await?.0)
}
