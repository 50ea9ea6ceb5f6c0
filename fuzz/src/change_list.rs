//! An error names its line, and a BOM, CRLF or a comment changes no list.

use splitkey_catalog::state::CatalogPath;
use splitkey_publisher::{ChangeList, ItemizedList};

pub fn create_seeds() -> Vec<Vec<u8>> {
    vec![
        b"./a b\n/srv/d/e\n".into(),
        b"a\0b\nc\0".into(),
        b"# begin\n.f...p..... a\nhf+++++++++ b => a\n# end\n".into(),
        b"*deleting   a/\n2027/01/02 03:04:05 [6] cL+++++++++ b\\#012 -> c\n>f.st...... d\n".into(),
    ]
}

fn parse_lists(content: &[u8]) -> [Result<String, String>; 3] {
    let empty = ChangeList::new(&CatalogPath::parse("prefix").unwrap(), [&b"/srv"[..]]);
    let [written, removed] =
        [ChangeList::add_written_paths, ChangeList::add_removed_paths].map(|parse| {
            let mut list = empty.clone();
            parse(&mut list, content).map(|()| format!("{list:?}"))
        });
    // A doubt names its line, whose number the variant changes.
    let itemized = ItemizedList::parse(empty, content)
        .map(|list| format!("{list:?}").replace(|character: char| character.is_ascii_digit(), ""));
    [written, removed, itemized].map(|result| result.map_err(|error| format!("{error:#}")))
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
