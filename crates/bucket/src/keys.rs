//! The keys of a bucket: `PREFIX/CLUSTER_ID-CLUSTER_EPOCH/EPOCH/NONCE.PART`, and the metadata. No I/O.

use object_store::path::Path;
use splitkey_catalog::state::{Namespace, ObjectId, ObjectName};

use crate::{BucketUrl, MetadataKey};

impl BucketUrl {
    fn format_namespace_prefix(&self, namespace: Namespace) -> Path {
        let namespace = format!("{}-{}", namespace.cluster_id, namespace.cluster_epoch);
        self.prefix.clone().join(namespace)
    }

    pub(crate) fn format_epoch_prefix(&self, namespace: Namespace, epoch: u32) -> Path {
        (self.format_namespace_prefix(namespace)).join(format!("{epoch:08x}"))
    }

    pub fn format_part_key(&self, object: ObjectName, part_index: u64) -> Path {
        let name = format!("{:016x}.{part_index}", object.id.nonce);
        (self.format_epoch_prefix(object.namespace, object.id.epoch)).join(name)
    }

    pub(crate) fn format_metadata_key(&self, key: MetadataKey) -> Path {
        let prefix = self.prefix.clone();
        match key {
            MetadataKey::Marker(marker) => prefix.join(format!("site-{marker:016x}")),
            MetadataKey::Owner(marker) => prefix.join(format!("site-{marker:016x}.owner")),
            MetadataKey::Nonce(namespace, origin) => {
                (self.format_namespace_prefix(namespace)).join(format!("site-nonce.{origin:016x}"))
            }
            MetadataKey::Scrubbed(namespace) => {
                (self.format_namespace_prefix(namespace)).join("site-scrubbed")
            }
        }
    }

    /// Returns the nonce and the part's index, unless `key` is none that this program writes in `epoch` of
    /// `namespace`.
    pub fn parse_part_key(
        &self,
        namespace: Namespace,
        epoch: u32,
        key: &str,
    ) -> Option<(u64, u64)> {
        let (nonce, part_index) = key.rsplit_once('/')?.1.split_once('.')?;
        let (nonce, part_index) = (
            u64::from_str_radix(nonce, 16).ok()?,
            part_index.parse().ok()?,
        );
        let id = ObjectId { epoch, nonce };
        let expected = self.format_part_key(ObjectName { namespace, id }, part_index);
        (expected.as_ref() == key).then_some((nonce, part_index))
    }
}
