//! Requests that read and change the site's rules and blocked networks.

use serde::{Deserialize, Serialize};
use splitkey_link::{
    Role,
    rpc::{Limits, Route, Rpc},
};
use splitkey_network::{BlockChange, IpNet};

/// The subjects by which the changes are ordered.
pub const RULES_SUBJECT: &str = "the rules";
pub const BLOCKS_SUBJECT: &str = "the blocked networks";

/// Returns the TOML text as of a read barrier.
pub struct GetRules;

impl Rpc for GetRules {
    const ROUTE: Route = Route {
        path: "/admin/rules/get",
        roles: &[Role::Origin, Role::Admin],
        limits: Limits::TRUSTED,
    };
    type Request = ();
    type Reply = String;
}

/// Takes the TOML text.
pub struct SetRules;

impl Rpc for SetRules {
    const ROUTE: Route = Route {
        path: "/admin/rules/set",
        ..GetRules::ROUTE
    };
    type Request = String;
    type Reply = ();
}

/// Returns the blocks as of a read barrier.
pub struct ListBlocks;

impl Rpc for ListBlocks {
    const ROUTE: Route = Route {
        path: "/admin/blocks/list",
        ..GetRules::ROUTE
    };
    type Request = BlockFilter;
    type Reply = Vec<Block>;
}

#[derive(Serialize, Deserialize)]
pub struct BlockFilter {
    pub list: Option<String>,
    /// Unless it is empty, only the blocks that overlap one of these.
    pub networks: Vec<IpNet>,
}

#[derive(Serialize, Deserialize)]
pub struct Block {
    pub network: IpNet,
    pub list: String,
    /// `None` if it lasts until it is removed.
    pub remaining_seconds: Option<u64>,
}

/// Waits until every read group has the confirmed changes. Returns the cause if one may lack them.
pub struct ConfirmBlocks;

impl Rpc for ConfirmBlocks {
    const ROUTE: Route = Route {
        path: "/admin/blocks/confirm",
        ..GetRules::ROUTE
    };
    type Request = ();
    type Reply = Option<String>;
}

pub struct ChangeBlocks;

impl Rpc for ChangeBlocks {
    const ROUTE: Route = Route {
        path: "/admin/blocks/change",
        ..GetRules::ROUTE
    };
    type Request = BlockChange;
    type Reply = ();
}
