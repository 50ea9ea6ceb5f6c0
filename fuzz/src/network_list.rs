//! An error names its line, and a BOM, CRLF, a title or a comment changes no list.

use splitkey_network::{IpNet, NetworkSet, visit_rows};

pub fn create_seeds() -> Vec<Vec<u8>> {
    vec![
        b"; DROP\n192.0.2.0/24 ; SBL1\n::ffff:10.0.0.0/104\n2001:db8::1 # lab\n".into(),
        b"id,owner,cidr\n1,\"A, B\",192.0.2.7\n2,,2001:db8::/32\n".into(),
    ]
}

fn parse_networks(text: &str) -> Result<Vec<IpNet>, String> {
    let mut networks = Vec::new();
    let result = visit_rows(text, |row| {
        assert_ne!(row.get_value("region"), Some(""));
        networks.push(row.network);
        Ok(())
    });
    result.map(|()| networks).map_err(|error| error.to_string())
}

pub fn check_input(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    match parse_networks(&text) {
        Err(message) => assert!(message.starts_with("line ")),
        Ok(networks) if networks.is_empty() => {}
        Ok(networks) => {
            let variant = format!("\u{feff}Title\r\n{}\r\n# end", text.replace('\n', "\r\n"));
            assert_eq!(parse_networks(&variant).unwrap(), networks);
            let set = NetworkSet::from_iter(networks.clone());
            for address in networks.iter().map(IpNet::addr) {
                assert!(set.contains(address), "{address}");
            }
        }
    }
}
