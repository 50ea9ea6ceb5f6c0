//! A node's control socket, through which `splitkey reload`, `splitkey restart` and a successor reach it.
//!
//! Only root and the node's own user may use it. Each message is one JSON value, with descriptors attached.

use std::{
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    os::fd::{AsFd, OwnedFd},
    path::Path,
    time::Duration,
};

use anyhow::{Context, ensure};
use rustix::{
    net::{
        self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags,
        SendAncillaryBuffer, SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags,
        SocketType,
    },
    process::{Pid, geteuid},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::Interest,
    net::{UnixStream, unix::UCred},
    time::{sleep, timeout},
};

use super::socket_address::ControlAddress;

const MAX_MESSAGE_LENGTH: usize = 64 << 10;
/// The kernel's `SCM_MAX_FD`.
const MAX_DESCRIPTOR_COUNT: usize = 253;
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
    /// socket, the listeners and the connections to earlier processes, and sends one once it serves or
    /// has failed.
    TakeOver {
        name: String,
    },
    /// The reply has the addresses of the listeners, separated by spaces.
    ListAddresses,
    /// The same for a DNS server's `listen_addresses`. Every supported release answers it in every role.
    ListDnsAddresses,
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
        let address = ControlAddress::new(config_file)?;
        ensure!(
            ControlStream::connect_to(&address).is_err(),
            "a node is already running with this file; `splitkey restart` replaces it"
        );
        let socket = create_socket()?;
        // If a file remains, the bind fails.
        let _ = address.remove_socket_file();
        if let Err(error) = net::bind(&socket, &address.get_socket_address()?) {
            // A read-only directory must not keep a node from serving.
            tracing::warn!(
                "cannot create a control socket beside {}, so `splitkey reload` and `splitkey restart` \
                 will not find this node: {error}",
                config_file.display()
            );
            net::bind(&socket, &SocketAddrUnix::new_unnamed())?;
        }
        net::listen(&socket, BACKLOG)?;
        Ok(Self(register_socket(socket)?))
    }

    /// Takes a predecessor's socket.
    pub fn inherit(socket: OwnedFd) -> io::Result<Self> {
        register_socket(socket).map(Self)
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
        let user = stream.peer.uid();
        if user != 0 && user != geteuid().as_raw() {
            let error = format!("user {user} is neither root nor the node's user");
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
    pub fn new(socket: OwnedFd) -> io::Result<Self> {
        let socket = register_socket(socket)?;
        Ok(Self {
            peer: socket.peer_cred()?,
            socket,
        })
    }

    /// Returns `None` for a process outside this PID namespace, such as one in another container.
    pub fn get_peer_pid(&self) -> Option<Pid> {
        Pid::from_raw(self.peer.pid()?)
    }

    fn connect_to(address: &ControlAddress) -> anyhow::Result<Self> {
        let socket = create_socket()?;
        net::connect(&socket, &address.get_socket_address()?)?;
        let stream = Self::new(socket)?;
        ensure!(
            address.trusts_listener(&stream.peer),
            "the control socket belongs to user {}, who does not own the configuration",
            stream.peer.uid()
        );
        Ok(stream)
    }

    pub fn connect(config_file: &Path) -> anyhow::Result<Self> {
        let address = ControlAddress::new(config_file)?;
        Self::connect_to(&address).with_context(|| {
            format!(
                "no node that accepts commands is running with {}",
                config_file.display()
            )
        })
    }

    pub fn duplicate_socket(&self) -> io::Result<OwnedFd> {
        self.socket.as_fd().try_clone_to_owned()
    }

    /// Whether the other process has closed the connection and left no message.
    pub fn is_closed(&self) -> bool {
        let result = net::recv(
            &self.socket,
            &mut [0],
            RecvFlags::PEEK | RecvFlags::DONTWAIT,
        );
        !matches!(result, Ok((1.., _)) | Err(rustix::io::Errno::AGAIN))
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
