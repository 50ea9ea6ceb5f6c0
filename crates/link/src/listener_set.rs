//! A process's listening sockets, which it can hand over to its successor.
//!
//! Both processes then hold the same sockets, so the backlog survives and no connection is refused.

use std::{
    io,
    net::SocketAddr,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    sync::{Arc, Weak},
    time::Duration,
};

use anyhow::Context;
use parking_lot::Mutex;
use rustix::net::SocketFlags;
use socket2::{Domain, Socket, Type};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{OnceCell, watch},
};

/// Pause after a failed `accept`, which usually means that no descriptor is free.
pub const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const CLOSE_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    /// The predecessor still accepts the connections.
    Standby,
    #[default]
    Active,
    /// The successor accepts the connections.
    Released,
}

/// The default has no predecessor.
#[derive(Default)]
pub struct Listeners {
    inherited: Mutex<Vec<Socket>>,
    open: Mutex<Vec<Weak<Socket>>>,
    phase: watch::Sender<Phase>,
}

impl Listeners {
    /// Nothing is accepted until [`Self::activate`].
    pub fn inherit(sockets: Vec<OwnedFd>) -> Self {
        Self {
            inherited: Mutex::new(sockets.into_iter().map(Socket::from).collect()),
            open: Mutex::default(),
            phase: watch::Sender::new(Phase::Standby),
        }
    }

    /// Returns the inherited listener on `address`, or else a new one.
    pub fn bind(&self, address: SocketAddr) -> anyhow::Result<Listener> {
        self.bind_with(address, |_| Ok(()))
    }

    /// Like [`Self::bind`]. `configure` sets the options that accepted sockets inherit.
    pub fn bind_with(
        &self,
        address: SocketAddr,
        configure: impl FnOnce(&Socket) -> io::Result<()>,
    ) -> anyhow::Result<Listener> {
        let listen = || -> io::Result<Listener> {
            let socket = match self.take_inherited(address) {
                Some(socket) => socket,
                None => {
                    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
                    socket.set_reuse_address(true)?;
                    socket.bind(&address.into())?;
                    socket
                }
            };
            configure(&socket)?;
            socket.set_nonblocking(true)?;
            // The kernel lowers the backlog to net.core.somaxconn.
            socket.listen(i32::MAX)?;
            let socket = Arc::new(socket);
            self.open.lock().push(Arc::downgrade(&socket));
            Ok(Listener {
                socket,
                registration: OnceCell::new(),
                phase: self.phase.subscribe(),
            })
        };
        listen().with_context(|| format!("cannot listen on {address}"))
    }

    fn take_inherited(&self, address: SocketAddr) -> Option<Socket> {
        let mut inherited = self.inherited.lock();
        let has_address = |socket: &Socket| {
            socket
                .local_addr()
                .is_ok_and(|local| local.as_socket() == Some(address))
        };
        let index = inherited.iter().position(has_address)?;
        Some(inherited.swap_remove(index))
    }

    /// Starts accepting, and closes the inherited listeners that the configuration no longer names.
    pub fn activate(&self) {
        self.inherited.lock().clear();
        self.phase
            .send_modify(|phase| *phase = Phase::Active.max(*phase));
    }

    pub fn list_addresses(&self) -> Vec<SocketAddr> {
        let open = self.open.lock();
        (open
            .iter()
            .filter_map(|socket| socket.upgrade()?.local_addr().ok()?.as_socket()))
        .collect()
    }

    /// Returns descriptors for a successor's [`Self::inherit`].
    pub fn duplicate_sockets(&self) -> io::Result<Vec<OwnedFd>> {
        let open = self.open.lock();
        let sockets = open.iter().filter_map(Weak::upgrade);
        sockets
            .map(|socket| socket.as_fd().try_clone_to_owned())
            .collect()
    }

    /// Returns whether a predecessor still accepts the connections.
    pub fn has_predecessor(&self) -> bool {
        *self.phase.borrow() == Phase::Standby
    }

    /// Stops accepting for good.
    pub fn release(&self) {
        self.phase.send_replace(Phase::Released);
    }

    /// Releases the listeners, and waits for at most [`CLOSE_TIMEOUT`] until their owners have dropped them.
    /// A thread that hangs on a disk would keep them open after the process's exit.
    pub async fn close_sockets(&self) {
        self.release();
        let wait_for_owners = async {
            while !self.list_addresses().is_empty() {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        let _ = tokio::time::timeout(CLOSE_TIMEOUT, wait_for_owners).await;
    }
}

pub struct Listener {
    socket: Arc<Socket>,
    /// Absent while only [`Self::try_accept`] is used, so that connections do not wake the runtime.
    registration: OnceCell<TcpListener>,
    phase: watch::Receiver<Phase>,
}

impl Listener {
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        (self.socket.local_addr()?.as_socket()).ok_or(io::ErrorKind::Unsupported.into())
    }

    /// Returns a non-blocking socket. Fails with `WouldBlock` while another process accepts.
    pub fn try_accept(&self) -> io::Result<(std::net::TcpStream, SocketAddr)> {
        if *self.phase.borrow() != Phase::Active {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
        let (socket, address) = rustix::net::acceptfrom_with(&*self.socket, flags)?;
        let address = address.ok_or(io::ErrorKind::NotConnected)?;
        Ok((socket.into(), address.try_into()?))
    }

    /// Completes once no predecessor accepts the connections.
    pub async fn wait_for_activation(&self) {
        let _ = (self.phase.clone())
            .wait_for(|phase| *phase != Phase::Standby)
            .await;
    }

    async fn accept_on_runtime(&self) -> io::Result<(TcpStream, SocketAddr)> {
        let register = async || TcpListener::from_std(self.socket.try_clone()?.into());
        self.registration
            .get_or_try_init(register)
            .await?
            .accept()
            .await
    }

    /// Waits while another process accepts the connections, and retries after errors.
    pub async fn accept(&self) -> (TcpStream, SocketAddr) {
        let mut phase = self.phase.clone();
        loop {
            let is_active = *phase.borrow_and_update() == Phase::Active;
            tokio::select! {
                biased;
                Ok(()) = phase.changed() => {}
                result = self.accept_on_runtime(), if is_active => match result {
                    Ok(connection) => return connection,
                    Err(error) => {
                        tracing::warn!(%error, address = ?self.local_addr().ok(), "cannot accept a connection");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
                else => std::future::pending().await,
            }
        }
    }

    /// Completes once a successor has taken over. The owner then drops the listener.
    pub fn wait_for_release(&self) -> impl Future<Output = ()> + Send + use<> {
        let mut phase = self.phase.clone();
        async move {
            if phase
                .wait_for(|phase| *phase == Phase::Released)
                .await
                .is_err()
            {
                std::future::pending().await
            }
        }
    }
}

impl AsFd for Listener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
