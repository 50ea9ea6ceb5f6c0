//! Runs a faulty edge in place of a real one, and applies each fault in turn, with pauses between them.
//! Run it in the directory of the configuration file, whose paths are relative.

#![forbid(unsafe_code)]

use std::{fs, thread::sleep, time::Duration};

use anyhow::{Result, bail};
use splitkey_faulty_edge::{Fault, FaultyEdge};
use splitkey_store::BlobRef;

const FAULT_DURATION: Duration = Duration::from_millis(700);
const INTACT_LENGTH: u64 = 40 << 10;

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [config, relay_address, substitute] = &arguments[..] else {
        bail!("usage: splitkey-faulty-edge EDGE_CONFIG RELAY_ADDRESS PUBLISHED_FILE");
    };
    let config = toml::from_str(&fs::read_to_string(config)?)?;
    let edge = FaultyEdge::start(&config, relay_address.parse()?)?;
    let faults = Fault::list_all(BlobRef::from_content(&fs::read(substitute)?));
    loop {
        for fault in faults {
            let injection = edge.inject_fault(fault, INTACT_LENGTH);
            sleep(FAULT_DURATION);
            edge.clear_fault();
            println!("{} {fault:?}", injection.get_count());
            sleep(FAULT_DURATION);
        }
    }
}
