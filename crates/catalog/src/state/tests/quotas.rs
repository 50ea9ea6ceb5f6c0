//! Publications with a [`Quota`].

use super::*;

const QUOTA: Quota = Quota {
    max_staged_paths: 10,
    max_recent_generations: 3,
    counted_since: 0,
};

impl CatalogState {
    fn begin_with_quota(&mut self, author: &str, quota: Quota) -> Result<PublicationId, Rejection> {
        let id = PublicationId {
            base_generation: self.generation,
            nonce: rand::random(),
        };
        let provenance = Provenance {
            author: author.into(),
            prefix: Some(parse_path(author)),
            is_archive: true,
        };
        self.apply(Command::BeginScoped {
            id,
            time: NOW,
            provenance,
            quota: Some(quota),
        })?;
        Ok(id)
    }

    fn stage_with_quota(
        &mut self,
        author: &str,
        changes: &str,
    ) -> Result<PublicationId, Rejection> {
        let id = self.begin_with_quota(author, QUOTA)?;
        self.apply(Command::Stage {
            id,
            batch_index: 0,
            changes: parse_changes(changes),
        })?;
        Ok(id)
    }
}

fn assert_refused(result: Result<PublicationId, Rejection>, key: &str) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains(key), "{message}");
}

#[test]
fn staged_paths_count_implied_parents_removed_files_and_long_names() {
    let files = Vec::from_iter((0..10).map(|index| format!("a/pool/{index}=1"))).join(" ");
    let state = build_state(&[&files]);
    let long_name = "x".repeat(2560);
    (state
        .clone()
        .stage_with_quota("a", "a/1/2/3/4/5/6/7/8/9/10=1"))
    .unwrap();
    for changes in [
        "a/1/2/3/4/5/6/7/8/9/10/11=1",
        "-a/pool",
        &format!("a/{long_name}=1"),
    ] {
        let mut state = state.clone();
        assert_refused(state.stage_with_quota("a", changes), "max_staged_paths");
        assert_eq!(state.iter_publications().count(), 0);
    }
}

#[test]
fn open_publications_of_one_author_share_its_quota_also_after_a_snapshot() {
    let mut state = CatalogState::new();
    let first_id = state.stage_with_quota("a", "a/1/2/3/4/5=1").unwrap();
    let mut snapshot = Vec::new();
    state.write_snapshot(&mut snapshot).unwrap();
    for mut state in [state, CatalogState::read_snapshot(&snapshot[..]).unwrap()] {
        assert_refused(
            state.stage_with_quota("a", "a/1/2/3/4=1"),
            "max_staged_paths",
        );
        state.stage_with_quota("a", "a/1/2/3=1").unwrap();
        state.stage_with_quota("b", "b/1/2/3/4=1").unwrap();
        state.apply(state.build_commit(first_id)).unwrap();
        state.stage_with_quota("a", "a/6/7/8/9=1").unwrap();
    }
}

#[test]
fn recent_generations_and_open_publications_use_the_generation_quota() {
    let mut state = CatalogState::default();
    for _ in 0..2 {
        let id = state.stage_with_quota("a", "").unwrap();
        state.apply(state.build_commit(id)).unwrap();
    }
    state.begin_with_quota("a", QUOTA).unwrap();
    assert_refused(state.begin_with_quota("a", QUOTA), "max_generations");
    state.begin_with_quota("b", QUOTA).unwrap();
    let later_quota = Quota {
        counted_since: u64::MAX,
        ..QUOTA
    };
    state.begin_with_quota("a", later_quota).unwrap();
}
