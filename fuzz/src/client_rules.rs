//! No text of rules causes a panic, and a rule's paths match at the boundaries of names.

use splitkey_admin_api::rules::Rules;

pub fn create_seeds() -> Vec<Vec<u8>> {
    let text = "[[rule]]\nname = 'a'\naction = 'limit'\nnetworks = ['192.0.2.0/24']\nuser_agents = ['bot', '']\n\
        paths = ['/iso/']\nbytes_per_second = '1 MB'\nbytes_per_day = '2 GiB'\nper = 'network'\nmessage = 'b'\n";
    vec![text.into()]
}

pub fn check_input(input: &[u8]) {
    if let Ok(rules) = Rules::parse(&String::from_utf8_lossy(input)) {
        let has_rule = |path| {
            !rules
                .find_rules([192, 0, 2, 7].into(), b"bot", path, &[])
                .is_empty()
        };
        assert!(!has_rule(b"/iso") || has_rule(b"/iso/a"));
    }
}
