//! Zone file syntax (RFC 1035, section 5.1). The library's parser misreads quotes in parentheses and
//! decimal escapes, and ignores surplus fields, so it gets only plain lines.

use anyhow::{Context, bail, ensure};
use hickory_server::proto::{
    rr::{
        Name, RData, Record, RecordType,
        domain::Label,
        rdata::{CNAME, HTTPS},
    },
    serialize::{binary::BinEncodable, txt::Parser},
};

/// Returns the fields of each entry, without comments and parentheses.
fn split_entries(text: &str) -> anyhow::Result<Vec<Vec<String>>> {
    let (mut entries, mut fields, mut field) = (Vec::new(), Vec::new(), String::new());
    let (mut is_quoted, mut is_in_parentheses) = (false, false);
    let mut characters = text.chars().chain(['\n']).peekable();
    while let Some(character) = characters.next() {
        match character {
            '\\' if characters.peek().is_some_and(char::is_ascii_digit) => {
                let digits = String::from_iter(characters.by_ref().take(3));
                match digits.parse::<u8>().map(char::from) {
                    Ok(value @ ('"' | '\\')) if is_quoted => field.extend(['\\', value]),
                    Ok(value @ ' '..='~') if is_quoted => field.push(value),
                    _ => bail!(
                        "the escape \\{digits} is supported only for printable ASCII in quotes"
                    ),
                }
            }
            '\\' if is_quoted => field.extend([character].into_iter().chain(characters.next())),
            '\\' => bail!("an escape is supported only in quotes"),
            '"' => {
                is_quoted = !is_quoted;
                field.push(character);
            }
            _ if is_quoted || !(character.is_whitespace() || "();".contains(character)) => {
                field.push(character)
            }
            ';' => while characters.next_if(|next| *next != '\n').is_some() {},
            _ => {
                // An empty first field stands for the previous entry's name.
                if !field.is_empty() || fields.is_empty() {
                    fields.push(std::mem::take(&mut field));
                }
                if "()".contains(character) {
                    ensure!(
                        is_in_parentheses == (character == ')'),
                        "unexpected {character:?}"
                    );
                    is_in_parentheses = !is_in_parentheses;
                } else if character == '\n' && !is_in_parentheses {
                    entries.push(std::mem::take(&mut fields));
                }
            }
        }
    }
    ensure!(
        !is_quoted && !is_in_parentheses,
        "a quote or parenthesis is not closed"
    );
    entries.retain(|fields| fields.iter().any(|field| !field.is_empty()));
    Ok(entries)
}

/// Rewrites the fields of a record that the library would refuse for an `@` or `$`.
fn escape_record_fields(fields: &mut [String]) {
    use RecordType::*;
    let mut fields = fields.iter_mut().skip(1);
    let Some(record_type) = fields.find_map(|field| field.to_ascii_uppercase().parse().ok()) else {
        return;
    };
    for (index, field) in fields.enumerate() {
        let is_name = matches!(
            (record_type, index),
            (ANAME | CNAME | NS | PTR | SOA, 0)
                | (HTTPS | MX | SOA | SVCB, 1)
                | (SRV, 3)
                | (NAPTR, 5)
        );
        if is_name && field == "@" {
            // The empty relative name is the origin.
            *field = "\"\"".into();
        } else if !is_name && field.starts_with(['@', '$']) && !field.contains('"') {
            *field = format!("\"{field}\"");
        }
    }
}

/// Stands in for the labels with an inner underscore, such as DKIM selectors, which the library refuses.
struct LabelPlaceholders {
    /// Occurs neither in the zone's text nor in its apex. A placeholder is this and an index of `labels`.
    prefix: String,
    labels: Vec<String>,
}

impl LabelPlaceholders {
    fn new(entries: &[Vec<String>], apex: &Name) -> Self {
        let text = (entries.concat().join(" ") + &apex.to_ascii()).to_lowercase();
        let mut prefix = String::from("label");
        while text.contains(&prefix) {
            prefix.push('x');
        }
        let labels = Vec::new();
        Self { prefix, labels }
    }

    /// Changes only a record's owner and the target of a CNAME.
    fn replace_labels(&mut self, fields: &mut [String]) {
        let find_type = |field: &String| field.to_ascii_uppercase().parse::<RecordType>().ok();
        let is_cname = fields.iter().skip(1).find_map(find_type) == Some(RecordType::CNAME);
        let last_index = fields.len() - 1;
        for (index, field) in fields.iter_mut().enumerate() {
            if (index == 0 || (is_cname && index == last_index)) && !field.contains('"') {
                let labels = field.split('.').map(|label| self.replace_label(label));
                *field = Vec::from_iter(labels).join(".");
            }
        }
    }

    fn replace_label(&mut self, label: &str) -> String {
        if label.starts_with('_') || !label.contains('_') {
            return label.into();
        }
        let index = (self.labels.iter()).position(|other| other.eq_ignore_ascii_case(label));
        let index = index.unwrap_or_else(|| {
            self.labels.push(label.to_ascii_lowercase());
            self.labels.len() - 1
        });
        format!("{}{index}", self.prefix)
    }

    fn restore_labels(&self, name: &Name) -> anyhow::Result<Name> {
        let find_original = |label: &[u8]| {
            let index = str::from_utf8(label).ok()?.strip_prefix(&self.prefix)?;
            self.labels.get(index.parse::<usize>().ok()?)
        };
        let labels = name.iter().map(|label| match find_original(label) {
            Some(original) => Label::from_ascii(original),
            None => Label::from_raw_bytes(label),
        });
        Ok(Name::from_labels(labels.collect::<Result<Vec<_>, _>>()?)?)
    }
}

pub(crate) fn parse_zone_text(text: &str, apex: &Name, ttl: u32) -> anyhow::Result<Vec<Record>> {
    let mut plain_text = format!("$TTL {ttl}\n");
    let (mut records, entries) = (Vec::new(), split_entries(text)?);
    let mut placeholders = LabelPlaceholders::new(&entries, apex);
    for mut fields in entries {
        match fields.first_mut() {
            Some(directive) if directive.starts_with('$') => directive.make_ascii_uppercase(),
            _ => {
                escape_record_fields(&mut fields);
                placeholders.replace_labels(&mut fields);
            }
        }
        let parse_with_entry = |fields: &[String]| {
            let text = format!("{plain_text}{}\n", fields.join(" "));
            let (_, sets) = Parser::new(text, None, Some(apex.clone())).parse()?;
            let records = sets.values().flat_map(|set| set.records_without_rrsigs());
            anyhow::Ok(Vec::from_iter(records.cloned()))
        };
        let earlier_records = std::mem::replace(&mut records, parse_with_entry(&fields)?);
        // The library keeps only the last CNAME or SOA record of a name.
        if let Some(lost) = earlier_records
            .iter()
            .find(|record| !records.contains(record))
        {
            let name = placeholders.restore_labels(&lost.name)?;
            bail!("{name} has two {} records", lost.record_type());
        }
        if let Some((last_field, other_fields)) = fields.split_last() {
            ensure!(
                !parse_with_entry(other_fields).is_ok_and(|other_records| other_records == records),
                "the field {last_field:?} is surplus; expected one record per line"
            );
        }
        plain_text += &(fields.join(" ") + "\n");
    }
    for record in &mut records {
        record.name = placeholders.restore_labels(&record.name)?;
        if let RData::CNAME(CNAME(target)) = &mut record.data {
            *target = placeholders.restore_labels(target)?;
        }
        // The library applies the origin to the names in other types of records.
        if let RData::SVCB(binding) | RData::HTTPS(HTTPS(binding)) = &mut record.data
            && !binding.target_name.is_fqdn()
        {
            ensure!(
                !plain_text.to_ascii_uppercase().contains("$ORIGIN"),
                "with $ORIGIN, the target {} must end with a dot",
                binding.target_name
            );
            binding.target_name = binding.target_name.clone().append_domain(apex)?;
        }
        ensure!(
            u16::from(record.dns_class) == 1,
            "expected class IN, got {}",
            record.dns_class
        );
        record.to_bytes().context("cannot encode the record")?;
    }
    Ok(records)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_text(text: &str) -> anyhow::Result<Vec<Record>> {
        parse_zone_text(text, &Name::from_utf8("mirror.example.")?, 60)
    }

    #[test]
    fn parentheses_comments_and_escapes_give_the_records_of_plain_lines() {
        for (text, plain_text) in [
            (
                "a TXT ( \"v=1; k \"\r\n  \"p=(M)\" ) ; key",
                "a TXT \"v=1; k \" \"p=(M)\"",
            ),
            (r#"a TXT "v\059 \034\092""#, r#"a TXT "v; \"\\""#),
            (
                "a A 192.0.2.1\n\n  A (192.0.2.2)",
                "a A 192.0.2.1\na A 192.0.2.2",
            ),
        ] {
            let records = parse_text(text).unwrap();
            assert!(!records.is_empty());
            assert_eq!(records, parse_text(plain_text).unwrap());
        }
    }

    #[test]
    fn at_sign_is_the_origin_in_a_name_and_literal_in_text() {
        for (text, plain_text) in [
            ("www CNAME @", "www CNAME mirror.example."),
            ("mx 1h in mx 10 @", "mx 3600 MX 10 mirror.example."),
            ("@ HTTPS 1 @ alpn=h2", "@ HTTPS 1 mirror.example. alpn=h2"),
            ("a SRV 0 0 443 @", "a SRV 0 0 443 mirror.example."),
            (
                r#"a NAPTR 1 1 "" "" "" @"#,
                r#"a NAPTR 1 1 "" "" "" mirror.example."#,
            ),
            ("$origin b\n$ttl 5\na PTR @", "a.b 5 PTR b.mirror.example."),
            ("a TXT @ @b $5", r#"a TXT "@" "@b" "$5""#),
        ] {
            assert_eq!(
                parse_text(text).expect(text),
                parse_text(plain_text).unwrap()
            );
        }
    }

    #[test]
    fn owner_and_cname_target_keep_their_underscores() {
        for name in [
            "__a.b",
            "_a_b",
            "*.a",
            "key_1._domainkey",
            "a_b.label0.c_.a_b",
        ] {
            let record = &parse_text(&format!("{name} CNAME {name}.other.")).expect(name)[0];
            assert_eq!(record.name.to_ascii(), format!("{name}.mirror.example."));
            assert_eq!(record.data.to_string(), format!("{name}.other."));
        }
    }

    #[test]
    fn text_that_would_be_misread_is_refused() {
        for (text, expected) in [
            ("a A 192.0.2.1 192.0.2.2", "surplus"),
            ("a NS b.example. c.example.", "surplus"),
            ("a CNAME @ @", "surplus"),
            ("a_b CNAME c\nA_B CNAME d", "a_b.mirror.example. has two"),
            ("a CH TXT \"x\"", "class IN"),
            (r#"a TXT "\200""#, "printable ASCII"),
            ("a TXT ( \"x\"", "not closed"),
            ("a HTTPS 1 b port=443 alpn=h2", "cannot encode"),
        ] {
            let error = format!("{:#}", parse_text(text).expect_err(text));
            assert!(error.contains(expected), "{text}: {error}");
        }
    }
}
