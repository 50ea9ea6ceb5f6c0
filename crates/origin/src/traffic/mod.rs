//! Who takes what, and the operator's limits on it.

mod record;
mod statistics;

pub use self::statistics::Statistics;
pub(crate) use self::{
    record::{Field, RecordText, RequestedContent, ResponseRecord},
    statistics::StatisticsRecorder,
};
