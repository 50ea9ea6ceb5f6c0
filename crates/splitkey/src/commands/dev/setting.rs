//! `KEY=VALUE` overrides of configuration keys.

use std::str::FromStr;

use anyhow::Context;
use toml::{Table, Value};

#[derive(Clone)]
pub struct Setting {
    dotted_key: String,
    value: Value,
}

impl FromStr for Setting {
    type Err = anyhow::Error;

    /// A value that is not valid TOML is taken as a string.
    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
        Ok(Self {
            dotted_key: key.trim().into(),
            value: value.trim().parse().unwrap_or_else(|_| value.trim().into()),
        })
    }
}

impl Setting {
    pub fn apply_to(&self, config: &mut Value) -> anyhow::Result<()> {
        let mut entry = config;
        for key in self.dotted_key.split('.') {
            let table = entry.as_table_mut().with_context(|| {
                format!(
                    "key `{}`: the parent of `{key}` is not a table",
                    self.dotted_key
                )
            })?;
            entry = table.entry(key).or_insert(Table::new().into());
        }
        *entry = self.value.clone();
        Ok(())
    }
}
