//! An origin whose clock is ahead issues certificates that no other node accepts yet.

use std::fs;

use anyhow::Result;
use splitkey_harness::{
    Cluster, RunCommand, create_faketime_command, remove_faketime_files, wait_until,
};

#[test]
fn renewal_at_an_origin_whose_clock_is_ahead_locks_no_node_out() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    let create_skewed_command = |offset: &str, arguments: &str| {
        let mut command = create_faketime_command(&cluster.binary);
        command
            .env("FAKETIME", offset)
            .args(arguments.split(' '))
            .arg("--config");
        command
    };
    // Only origin 0 issues certificates.
    for origin in &cluster.origins[1..] {
        let mut config = origin.read_config()?;
        config.remove("ca_private_key");
        fs::write(&origin.config, config.to_string())?;
        origin.restart()?;
    }

    // By its own clock, its credential is due when it starts.
    let issuer = &cluster.origins[0];
    issuer.kill()?;
    issuer.start_command(create_skewed_command("+200d", "origin").arg(&issuer.config))?;
    let log_path = cluster.group.directory.join("origin-0-restarted.log");
    wait_until("origin 0 has tried to renew its credential", || {
        fs::read_to_string(&log_path).is_ok_and(|log| log.contains("the credential"))
    })?;
    remove_faketime_files(issuer.get_process().pid);
    let log = fs::read_to_string(&log_path)?;
    assert!(!log.contains("renewed the credential"), "{log}");
    issuer.wait_until_ready()?;

    // The publisher's clock is right, and its credential is due.
    let output_directory = cluster.create_directory()?;
    create_skewed_command("-150d", "enroll publisher --role publisher --prefix /")
        .arg(&cluster.admin_config)
        .arg("--output")
        .arg(&output_directory)
        .run_checked()?;
    for name in ["publisher.pem", "publisher.key"] {
        fs::copy(
            output_directory.join(name),
            cluster.state_directory.join(name),
        )?;
    }
    let output = cluster.create_admin_command("status").run_unchecked()?;
    assert!(
        output.status.success() && output.stderr.contains("is not valid until"),
        "{output:?}"
    );
    assert_eq!(
        fs::read_to_string(cluster.state_directory.join("publisher.pem"))?,
        fs::read_to_string(output_directory.join("publisher.pem"))?
    );
    Ok(())
}
