//! Reads and changes the site's rules and blocked networks for an administrator.

use splitkey_admin_api::{
    clients::{
        BLOCKS_SUBJECT, Block, BlockFilter, ChangeBlocks, ConfirmBlocks, GetRules, ListBlocks,
        RULES_SUBJECT, SetRules,
    },
    rules::Rules,
};
use splitkey_catalog::{
    Catalog, Command,
    state::{CatalogState, ElapsedTime, ExtensionCommand},
};
use splitkey_link::{
    PeerIdentity,
    rpc::{Rejection, RequestId, Routes},
    validate_name,
};
use splitkey_network::{BlockChange, Blocks, IpNet};
use splitkey_replication::Replicator;
use tokio::task::spawn_blocking;

use crate::operations::{propose_in_order, reject_as_invalid, reject_as_unavailable};

pub(crate) fn create_admin_routes(catalog: &Catalog, replicator: &Replicator) -> Routes {
    let [reader_clock, writer_clock] = [(); 2].map(|()| replicator.clone());
    let [
        rules_reader,
        rules_writer,
        blocks_reader,
        blocks_writer,
        group_reader,
    ] = [(); 5].map(|()| catalog.clone());
    Routes::default()
        .add_rpc(GetRules, async move |_, ()| {
            let state = (rules_reader.read_barrier().await).map_err(reject_as_unavailable)?;
            Ok(state.get_client_rules().to_string())
        })
        .add_rpc_with_id(SetRules, async move |author, id, text: String| {
            Rules::parse(&text).map_err(reject_as_invalid)?;
            let command = Command::Extension(ExtensionCommand::SetClientRules(text.into()));
            propose_change(&rules_writer, &author, id, RULES_SUBJECT, command).await
        })
        .add_rpc(ListBlocks, async move |_, filter| {
            let state = (blocks_reader.read_barrier().await).map_err(reject_as_unavailable)?;
            let now = (reader_clock.read_elapsed_time())
                .map_or(state.get_elapsed_time(), |reading| reading.time);
            let listing = spawn_blocking(move || list_blocks(&state, &filter, now));
            listing.await.map_err(reject_as_unavailable)
        })
        .add_rpc_with_id(ChangeBlocks, async move |author, id, change| {
            validate_change(&blocks_writer, &change).await?;
            let command = writer_clock
                .attach_time(Command::Extension(ExtensionCommand::ChangeBlocks(change)));
            propose_change(&blocks_writer, &author, id, BLOCKS_SUBJECT, command).await
        })
        .add_rpc(ConfirmBlocks, async move |_, ()| {
            // Another origin may have the quorum that this one lacks.
            let state = (group_reader.read_barrier().await).map_err(reject_as_unavailable)?;
            if state.get_read_groups().get_layout().groups.is_empty() {
                return Ok(None);
            }
            let error = group_reader.wait_for_read_groups().await.err();
            Ok(error.map(|error| error.to_string()))
        })
}

/// A sender would repeat what only the state machine refuses.
async fn validate_change(catalog: &Catalog, change: &BlockChange) -> Result<(), Rejection> {
    let BlockChange::Add { list, .. } = change else {
        return Ok(());
    };
    validate_name(list).map_err(reject_as_invalid)?;
    let state = (catalog.read_barrier().await).map_err(reject_as_unavailable)?;
    let (mut blocks, change) = (Blocks::clone(state.get_blocks()), change.clone());
    let trial = spawn_blocking(move || blocks.apply_change(change, |_| ElapsedTime::default()));
    (trial.await.map_err(reject_as_unavailable)?).map_err(reject_as_invalid)
}

async fn propose_change(
    catalog: &Catalog,
    author: &PeerIdentity,
    id: Option<RequestId>,
    subject: &str,
    command: Command,
) -> Result<(), Rejection> {
    propose_in_order(catalog, id, subject, catalog.attach_author(author, command)).await?;
    tracing::info!(author = &*author.name, "changed {subject}");
    Ok(())
}

fn list_blocks(state: &CatalogState, filter: &BlockFilter, now: ElapsedTime) -> Vec<Block> {
    let overlaps_filter = |network: &IpNet| {
        (filter.networks.iter()).any(|other| other.contains(network) || network.contains(other))
    };
    let entries = state.get_blocks().iter_entries().filter(|entry| {
        (filter.list.as_ref()).is_none_or(|list| list == entry.list)
            && (filter.networks.is_empty() || overlaps_filter(&entry.network))
    });
    Vec::from_iter(entries.map(|entry| Block {
        network: entry.network,
        list: entry.list.into(),
        remaining_seconds: (entry.expires_at).map(|time| time.get_duration_since(now).as_secs()),
    }))
}
