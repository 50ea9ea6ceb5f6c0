//! The rules that keep collection from removing a location that a publish relies on.

use splitkey_link::{ClusterId, ClusterIdentity};

use super::*;

impl CatalogState {
    fn apply_bucket(&mut self, command: BucketCommand) -> Outcome {
        self.apply(Command::Extension(ExtensionCommand::Bucket(command)))
    }

    fn set_cluster_epoch(&mut self, epoch: u64) {
        let identity = ClusterIdentity {
            epoch,
            ..ClusterIdentity::new(ClusterId(1))
        };
        (self.apply(Command::Extension(ExtensionCommand::SetClusterIdentity(
            identity,
        ))))
        .unwrap();
    }

    fn set_phase(&mut self, phase: StorePhase) {
        let phase_version = self.get_bucket().get_summary().phase_version;
        (self.apply_bucket(BucketCommand::SetPhase {
            phase,
            phase_version,
            marker: 1,
            time: NOW,
        }))
        .unwrap();
    }

    /// Returns a pack of the current epoch with one member for each word of `contents`.
    fn create_object(&self, contents: &str) -> StoredObject {
        let (epoch, nonce) = (self.get_bucket().get_summary().epoch, rand::random());
        StoredObject {
            name: ObjectName {
                namespace: self.get_cluster_identity().unwrap().into(),
                id: ObjectId { epoch, nonce },
            },
            members: contents.split(' ').map(hash_content).collect(),
        }
    }

    fn record_pack(&mut self, contents: &str) -> StoredObject {
        let object = self.create_object(contents);
        (self.apply_bucket(BucketCommand::RecordObjects(vec![object.clone()]))).unwrap();
        object
    }

    /// Starts a round of collection, and returns its command to release the blob with `content`.
    fn plan_release(&mut self, content: &str) -> BucketCommand {
        let epoch = self.get_bucket().get_summary().epoch + 1;
        (self.apply_bucket(BucketCommand::AdvanceEpoch { epoch, time: NOW })).unwrap();
        BucketCommand::ReleaseBlobs {
            blobs: vec![hash_content(content)],
            epoch,
            takedown_version: self.get_takedown_version(),
        }
    }

    fn list_retired(&self) -> Vec<StoredObject> {
        self.get_bucket()
            .iter_retired_objects()
            .map(|(object, _)| object)
            .collect()
    }
}

fn create_bucket_site() -> CatalogState {
    let mut state = CatalogState::default();
    state.set_cluster_epoch(0);
    state.set_phase(StorePhase::Bucket);
    state
}

#[test]
fn release_spares_what_was_reserved_uploaded_or_lifted_after_the_mark() {
    type Intervention = fn(&mut CatalogState);
    let interventions: [(Intervention, bool); 4] = [
        (|_| (), false),
        (|state| _ = state.stage_changes("path=a"), true),
        (|state| _ = state.record_pack("a"), true),
        (
            |state| {
                [true, false]
                    .into_iter()
                    .for_each(|value| state.set_taken_down("a", value))
            },
            true,
        ),
    ];
    for (index, (intervene, is_kept)) in interventions.into_iter().enumerate() {
        let mut state = create_bucket_site();
        state.record_pack("a");
        let release = state.plan_release("a");
        intervene(&mut state);
        let mut state = state.reload_snapshot();
        state.apply_bucket(release).unwrap();
        assert_eq!(
            state.get_bucket().has_intact_copy(hash_content("a")),
            is_kept,
            "{index}"
        );
    }
}

#[test]
fn pack_is_retired_only_when_no_location_points_to_it() {
    let mut state = create_bucket_site();
    let pack = state.record_pack("a bc");
    let release = state.plan_release("a");
    state.apply_bucket(release).unwrap();
    assert_eq!(state.list_retired(), []);
    assert_eq!(
        state
            .get_bucket()
            .get_location(hash_content("bc"))
            .unwrap()
            .offset,
        1
    );
    let copy = state.record_pack("bc");
    assert_eq!(state.list_retired(), [pack]);
    let expected = BlobLocation {
        object: copy.name,
        offset: 0,
    };
    assert_eq!(
        state.get_bucket().get_location(hash_content("bc")),
        Some(expected)
    );
}

#[test]
fn located_members_exclude_released_moved_and_repeated_ones() {
    let mut state = create_bucket_site();
    let packs = ["a b", "c d", "e f", "f g", "h h i"].map(|contents| state.record_pack(contents));
    let release = state.plan_release("c");
    state.apply_bucket(release).unwrap();
    for (pack, expected) in packs.iter().zip(["a b", "d", "e", "f g", "h i"]) {
        assert_eq!(
            Vec::from_iter(state.get_bucket().iter_located_members(pack)),
            Vec::from_iter(expected.split(' ').map(hash_content))
        );
    }
}

#[test]
fn delayed_record_never_names_a_deleted_object() {
    let mut state = create_bucket_site();
    let object = state.record_pack("a");
    let release = state.plan_release("a");
    state.apply_bucket(release).unwrap();
    for first_open_epoch in [0, 1] {
        let first_unswept_epoch = 0;
        (state.apply_bucket(BucketCommand::CloseEpochs {
            first_open_epoch,
            first_unswept_epoch,
        }))
        .unwrap();
        (state.apply_bucket(BucketCommand::ForgetObjects(vec![object.name.id]))).unwrap();
        let _ = state.apply_bucket(BucketCommand::RecordObjects(vec![object.clone()]));
        assert_eq!(state.get_bucket().get_location(hash_content("a")), None);
    }
    assert_eq!(state.get_bucket().get_summary().object_count, 0);
}

#[test]
fn move_invalidates_the_counts_of_open_publications() {
    let mut state = create_bucket_site();
    let id = state.stage_changes("path=a");
    let commit = state.build_commit(id);
    state.set_phase(StorePhase::MovingToLocal);
    assert_eq!(state.apply(commit), Err(Rejection::DurabilityEpochChanged));
    assert!(state.apply(state.build_commit(id)).is_ok());
}

#[test]
fn new_cluster_epoch_suspends_collection_and_refuses_earlier_uploads() {
    let mut state = create_bucket_site();
    let object = state.create_object("a");
    state.set_cluster_epoch(1);
    assert!(
        state
            .apply_bucket(BucketCommand::RecordObjects(vec![object.clone()]))
            .is_err()
    );
    (state.apply_bucket(BucketCommand::ResumeCollection(object.name.namespace))).unwrap();
    assert!(state.is_collection_suspended());
    let namespace = state.create_object("a").name.namespace;
    state
        .apply_bucket(BucketCommand::ResumeCollection(namespace))
        .unwrap();
    assert!(!state.is_collection_suspended());
}
