//! Requests that the publishing commands never send, but a publisher's credential can.

use anyhow::Result;
use splitkey::admin::Admin;
use splitkey_admin_api::publishing::{
    Abort, BATCH_LENGTH, BeginScoped, BeginStaged, Call, Commit, GetGeneration, PublishSmall,
    RenewClaim, Request, Stage, get_unix_time,
};
use splitkey_catalog::state::{CatalogPath, Change, Content, PublicationId};
use splitkey_harness::Cluster;
use splitkey_store::BlobRef;
use tokio::runtime::Runtime;

use crate::{fetch_text, run_admin};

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

/// Returns a publish of `content` at `path`, which sends `sent_content` for it.
async fn create_small_publish(
    admin: &Admin,
    path: &str,
    content: &'static str,
    sent_content: &'static str,
) -> Result<PublishSmall> {
    let (path, blob) = (
        CatalogPath::parse(path)?,
        BlobRef::from_content(content.as_bytes()),
    );
    let begin = BeginScoped {
        id: PublicationId {
            base_generation: send_request(admin, GetGeneration {}).await?,
            nonce: rand::random(),
        },
        time: get_unix_time(),
        prefix: path.iter_ancestors().next(),
        is_archive: true,
    };
    let changes = [Change::Put(path, Content::File(blob).into())].into();
    Ok(PublishSmall {
        staged: BeginStaged { begin, changes },
        description: String::new(),
        contents: vec![(blob, sent_content.into())],
    })
}

/// Each origin is tried, so that two forward their requests.
#[test]
fn small_publish_commits_only_verified_granted_and_unaborted_content() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    run_admin(&cluster, "enroll sync --role publisher --prefix /debian")?;
    Runtime::new()?.block_on(async {
        let mut admin = Admin::load(&cluster.state_directory.join("sync/admin.toml")).await?;
        for content in ["first", "second", "third"] {
            admin.origins.rotate_left(1);
            let admin = &admin;
            let corrupt = create_small_publish(admin, "debian/bad", "right", "wrong").await?;
            assert_eq!(send_request(admin, corrupt).await?, None);
            let outside = create_small_publish(admin, "ubuntu/bad", "a", "a").await?;
            let error = send_request(admin, outside).await.unwrap_err();
            assert!(error.to_string().contains("may change only"), "{error}");
            let delayed = create_small_publish(admin, "debian/bad", "a", "a").await?;
            let id = delayed.staged.begin.id;
            assert_eq!(send_request(admin, Abort { id }).await?, None);
            assert_eq!(send_request(admin, delayed).await?, None);

            let valid = create_small_publish(admin, "debian/file", content, content).await?;
            assert!(send_request(admin, valid).await?.is_some());
            assert_eq!(fetch_text(&cluster, "/debian/file")?, content);
            assert_eq!(fetch_text(&cluster, "/debian/bad")?, "404");
        }
        anyhow::Ok(())
    })?;
    assert_eq!(run_admin(&cluster, "history")?.matches("sync").count(), 3);
    Ok(())
}

#[test]
fn claim_outside_the_granted_prefix_is_refused() -> Result<()> {
    let cluster = start_cluster()?;
    Runtime::new()?.block_on(async {
        let admin = &Admin::load(&cluster.state_directory.join("sync/admin.toml")).await?;
        for (prefix, expected) in [("ubuntu", "may change only"), ("debian", "is outside")] {
            let request = RenewClaim {
                id: PublicationId {
                    base_generation: 0,
                    nonce: rand::random(),
                },
                prefix: CatalogPath::parse(prefix)?,
                paths: vec![CatalogPath::parse("ubuntu")?],
            };
            let error = send_request(admin, request).await.unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
        Ok(())
    })
}
