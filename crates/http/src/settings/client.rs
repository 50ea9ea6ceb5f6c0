//! One `[[location.client]]` table, which overrides the capabilities of a client.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use serde::Deserialize;
use splitkey_catalog::state::FormatVersion;

use crate::{Capabilities, Request};

#[derive(Deserialize)]
struct ClientTable {
    user_agent: Option<String>,
    #[serde(flatten)]
    values: BTreeMap<String, toml::Value>,
}

#[derive(Clone, Deserialize)]
#[serde(try_from = "ClientTable")]
pub(crate) struct ClientOverride {
    /// An empty prefix matches every request.
    agent_prefix: String,
    added: Capabilities,
    removed: Capabilities,
}

fn iterate_keys() -> impl Iterator<Item = (String, Capabilities)> {
    (Capabilities::CONFIGURABLE.iter_names()).map(|(name, flag)| (name.to_ascii_lowercase(), flag))
}

impl TryFrom<ClientTable> for ClientOverride {
    type Error = anyhow::Error;

    fn try_from(table: ClientTable) -> anyhow::Result<Self> {
        ensure!(
            table.user_agent.as_deref() != Some(""),
            "key `user_agent`: the value is empty; omit the key to match every request"
        );
        let agent_prefix = table.user_agent.unwrap_or_default();
        ensure!(
            !agent_prefix.contains(['*', '^'])
                && agent_prefix.trim_start() == agent_prefix
                && !agent_prefix.to_ascii_lowercase().starts_with("user-agent:"),
            "key `user_agent`: {agent_prefix:?} must be the literal start of the field's value, such as \"pip/\""
        );
        ensure!(
            !table.values.is_empty(),
            "key `client`: the table sets no capability"
        );
        let (mut added, mut removed) = Default::default();
        for (name, value) in table.values {
            let (_, flag) = (iterate_keys().find(|(key, _)| *key == name)).with_context(|| {
                let keys = Vec::from_iter(iterate_keys().map(|(key, _)| key)).join(", ");
                format!("unknown key `client.{name}`, expected user_agent or one of {keys}")
            })?;
            let is_set = (value.as_bool()).with_context(|| {
                format!("key `client.{name}`: expected true or false, got {value}")
            })?;
            Capabilities::insert(if is_set { &mut added } else { &mut removed }, flag);
        }
        Ok(Self {
            agent_prefix,
            added,
            removed,
        })
    }
}

impl ClientOverride {
    /// Returns the first catalog format whose origins can all parse this table.
    pub fn get_required_format(&self) -> FormatVersion {
        match (self.added | self.removed).contains(Capabilities::READS_FILE_ENDS) {
            true => FormatVersion::EIGHTH,
            false => FormatVersion::SEVENTH,
        }
    }

    pub fn apply(&self, request: &Request, client: Capabilities) -> Capabilities {
        match request.has_user_agent(&self.agent_prefix) {
            true => client.union(self.added).difference(self.removed),
            false => client,
        }
    }
}
