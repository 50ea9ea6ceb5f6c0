//! `splitkey backup`

use std::{collections::BTreeSet, io, path::PathBuf};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use rayon::prelude::*;
use splitkey_admin_api::{
    pack,
    publishing::{GetLostBlobs, get_unix_time},
};
use splitkey_publisher::{PublishError, Session};
use splitkey_store::{BlobStore, ReadError};

use crate::{
    admin::ConnectionOptions,
    backup::{BackupDirectory, SavedCatalog, list_retained_blobs, warn_about_blobs},
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionOptions,
    /// An earlier backup to update, or an empty or absent directory
    directory: PathBuf,
    /// Also read the content that is already there, and replace what is damaged
    #[arg(long)]
    verify: bool,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let directory = &arguments.directory;
    let session = arguments.connection.connect().await?;
    let backup = BackupDirectory::open(directory)?;
    let store = &backup.store;
    let previous_generation = (backup.read_catalog()?).map_or(0, |saved| saved.state.generation());
    let mut catalog = fetch_catalog(&session).await?;
    // A scheduled backup of a site that was created anew must not erase the only copy of the old one.
    ensure!(
        catalog.state.generation() >= previous_generation,
        "the site is at generation {}, but {directory:?} holds generation {previous_generation}; \
         restore that, or name another directory",
        catalog.state.generation()
    );
    if arguments.verify {
        remove_damaged_blobs(store)?;
    }

    let (mut retained, mut copied_size) = (list_retained_blobs(&catalog.state), 0);
    let mut lost = BTreeSet::new();
    loop {
        let missing = (retained.difference(&lost)).filter(|blob| !store.contains(**blob));
        let (missing, output) = (Vec::from_iter(missing.copied()), store.clone());
        // A pack file is changed in place, which would damage a snapshot made of hard links.
        let store_pack = move |body| pack::store_pack(body, &output, false, |_| Ok(())).map(drop);
        let result = session.download_blobs(&missing, store_pack).await;
        let (copied, absent): (Vec<_>, Vec<_>) =
            missing.into_iter().partition(|blob| store.contains(*blob));
        copied_size += copied.iter().map(|blob| blob.size).sum::<u64>();
        if let Err(PublishError::Unavailable { .. }) = result {
            // The origins may have expired, taken down or lost one of these blobs meanwhile.
            catalog = fetch_catalog(&session).await?;
            retained = list_retained_blobs(&catalog.state);
            lost.extend(session.call(GetLostBlobs {}).await?);
            if (absent.iter()).any(|blob| lost.contains(blob) || !retained.contains(blob)) {
                continue;
            }
        }
        break result.with_context(|| format!("the backup in {directory:?} was not updated"))?;
    }

    backup.write_catalog(&catalog)?;
    for blob in store.list().collect::<io::Result<Vec<_>>>()? {
        if !retained.contains(&blob) {
            store.remove(blob)?;
        }
    }
    print_outcome!(
        "Backed up generation {} to {directory:?}; copied {} of {}.",
        catalog.state.generation(),
        ByteSize(copied_size),
        ByteSize(retained.iter().map(|blob| blob.size).sum())
    );
    lost.retain(|blob| retained.contains(blob) && !store.contains(*blob));
    warn_about_blobs(&catalog.state, &lost, "is on no origin");
    ensure!(
        lost.is_empty(),
        "the backup lacks {} files that no origin has; publish them again",
        lost.len()
    );
    Ok(())
}

async fn fetch_catalog(session: &Session) -> Result<SavedCatalog> {
    Ok(SavedCatalog {
        time: get_unix_time(),
        state: session.download_catalog().await?,
    })
}

fn remove_damaged_blobs(store: &BlobStore) -> io::Result<()> {
    let blobs = store.list().collect::<io::Result<Vec<_>>>()?;
    (blobs.into_par_iter())
        .filter(|blob| matches!(store.verify_blob(*blob), Err(ReadError::Corrupt(_))))
        .try_for_each(|blob| {
            eprintln!("warning: replacing damaged content {}", blob.hash);
            store.remove(blob).map(drop)
        })
}
