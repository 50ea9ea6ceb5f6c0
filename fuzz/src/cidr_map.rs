//! An error names its line, a region has a valid name, and a BOM or CRLF changes nothing.

use splitkey_dns::cidr_map::CidrMap;

pub fn create_seeds() -> Vec<Vec<u8>> {
    vec![b"192.0.2.0/24 east\n\"192.0.2.7\",West # lab\n\n2001:db8::/32;north\n".into()]
}

pub fn check_input(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    match text.parse::<CidrMap>() {
        Err(error) => assert!(error.to_string().starts_with("line ")),
        Ok(map) => {
            assert_eq!(
                map,
                format!("\u{feff}{}", text.replace('\n', "\r\n"))
                    .parse()
                    .unwrap()
            );
            for address in ["192.0.2.7", "2001:db8::1"] {
                let region = map.find_region(address.parse().unwrap());
                region
                    .map(splitkey_link::validate_name)
                    .transpose()
                    .unwrap();
            }
        }
    }
}
