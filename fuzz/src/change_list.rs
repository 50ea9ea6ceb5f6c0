//! An error names its line, and a BOM, CRLF or a comment changes no list.

use splitkey_catalog::state::CatalogPath;
use splitkey_publisher::ChangeList;

pub fn create_seeds() -> Vec<Vec<u8>> {
    vec![
        b"./a b\n/srv/d/e\n".into(),
        b"a\0b\nc\0".into(),
        b"*deleting   a/\n2027/01/02 03:04:05 [6] cL+++++++++ b\\#012 -> c\n>f.st...... d\n".into(),
    ]
}

fn parse_lists(content: &[u8]) -> [Result<ChangeList, String>; 3] {
    [
        ChangeList::add_written_paths,
        ChangeList::add_removed_paths,
        ChangeList::add_itemized_changes,
    ]
    .map(|parse| {
        let mut list = ChangeList::new(&CatalogPath::parse("prefix").unwrap(), [&b"/srv"[..]]);
        (parse(&mut list, content).map(|()| list)).map_err(|error| format!("{error:#}"))
    })
}

pub fn check_input(input: &[u8]) {
    let lines = Vec::from_iter(input.split(|byte| *byte == b'\n'));
    let variant = ["\u{feff}# title\r\n".as_bytes(), &lines.join(&b"\r\n"[..])].concat();
    for (result, variant_result) in parse_lists(input).into_iter().zip(parse_lists(&variant)) {
        match result {
            Err(message) => assert!(message.starts_with("line ")),
            Ok(_) if input.contains(&0) || input.contains(&b'\r') => {}
            Ok(list) => assert_eq!(variant_result, Ok(list)),
        }
    }
}
