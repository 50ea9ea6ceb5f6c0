//! Requests that the publishing commands never send, but a publisher's credential can.

use anyhow::Result;
use splitkey::admin::Admin;
use splitkey_admin_api::publishing::{
    BATCH_LENGTH, BeginScoped, Call, Commit, Request, Stage, get_unix_time,
};
use splitkey_catalog::state::{CatalogPath, Change, Content, PublicationId};
use splitkey_harness::Cluster;
use tokio::runtime::Runtime;

use crate::run_admin;

async fn send_request<R: Request>(admin: &Admin, request: R) -> Result<R::Reply> {
    Ok((admin
        .rpc
        .invoke(Call::<R>::default(), &admin.origins[0], &request))
    .await??)
}

/// Commits `contents` at `/debian/0`, `/debian/1` and so on, in one batch.
fn publish_contents(cluster: &Cluster, contents: Vec<Content>, description: String) -> Result<u64> {
    Runtime::new()?.block_on(async {
        let admin = &Admin::load(&cluster.state_directory.join("sync/admin.toml")).await?;
        let id = PublicationId {
            base_generation: 0,
            nonce: rand::random(),
        };
        let (time, prefix) = (get_unix_time(), CatalogPath::parse("debian").ok());
        send_request(
            admin,
            BeginScoped {
                id,
                time,
                prefix,
                is_archive: true,
            },
        )
        .await?;
        let changes = contents.into_iter().enumerate().map(|(index, content)| {
            Change::Put(
                CatalogPath::parse(format!("debian/{index}")).unwrap(),
                content.into(),
            )
        });
        send_request(
            admin,
            Stage {
                id,
                batch_index: 0,
                changes: changes.collect(),
            },
        )
        .await?;
        send_request(
            admin,
            Commit {
                id,
                batch_count: 1,
                description,
            },
        )
        .await
    })
}

fn start_cluster() -> Result<Cluster> {
    let cluster = Cluster::start(1, 1)?;
    run_admin(&cluster, "enroll sync --role publisher --prefix /debian")?;
    Ok(cluster)
}

#[test]
fn description_cannot_forge_rows_of_the_history() -> Result<()> {
    let cluster = start_cluster()?;
    let description = "\n2  forged\r\x1b[2K\u{202e}".repeat(200_000);
    publish_contents(&cluster, vec![Content::Directory], description)?;
    let history = run_admin(&cluster, "history")?;
    assert_eq!(history.lines().count(), 2);
    assert!(!history.contains(['\r', '\x1b', '\u{202e}']));
    assert!(run_admin(&cluster, "history --json")?.len() < 4096);
    Ok(())
}

#[test]
fn oversized_batch_and_symlink_target_are_refused() -> Result<()> {
    let cluster = start_cluster()?;
    for (contents, expected) in [
        (
            vec![Content::Directory; BATCH_LENGTH + 1],
            "at most 4096 changes",
        ),
        (
            vec![Content::Symlink([b'a'; 4097].into())],
            "longer than 4096 bytes",
        ),
    ] {
        let error = publish_contents(&cluster, contents, String::new()).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    Ok(())
}
