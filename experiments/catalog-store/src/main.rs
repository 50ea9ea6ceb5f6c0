//! Measures embedded stores as a table from a page's hash to its bytes.
//!
//! `catalog-store STORE DIRECTORY write PAGE_COUNT` ends without closing the store, like a crash.
//! `catalog-store STORE DIRECTORY read PAGE_COUNT` then starts with an empty page cache.

use std::{fs, path::Path, time::Instant};

use anyhow::{Context, Result, bail};
use redb::ReadableDatabase;

const CACHE_SIZE: usize = 64 << 20;
const TABLE: redb::TableDefinition<[u8; 32], &[u8]> = redb::TableDefinition::new("pages");

enum Store {
    Redb(redb::Database),
    Fjall(fjall::Database, fjall::Keyspace),
    Sqlite(rusqlite::Connection),
}

fn create_key(index: u64) -> [u8; 32] {
    blake3::hash(&index.to_le_bytes()).into()
}

/// Pages have a geometric number of items of 100 bytes, with a mean of 24.
fn create_page(key: &[u8; 32]) -> Vec<u8> {
    let uniform = (f64::from(u16::from_le_bytes([key[30], key[31]])) + 1.0) / 65536.0;
    let mut page = vec![0; 400 + (-uniform.ln() * 2000.0) as usize];
    (blake3::Hasher::new().update(key).finalize_xof()).fill(&mut page);
    page
}

impl Store {
    fn open(name: &str, directory: &Path) -> Result<Self> {
        fs::create_dir_all(directory)?;
        Ok(match name {
            "redb" => Self::Redb(
                (redb::Builder::new().set_cache_size(CACHE_SIZE)).create(directory.join("redb"))?,
            ),
            "fjall" => {
                let builder = fjall::Database::builder(directory).cache_size(CACHE_SIZE as u64);
                let database = builder.open()?;
                let keyspace = database.keyspace("pages", Default::default)?;
                Self::Fjall(database, keyspace)
            }
            "sqlite" => {
                let connection = rusqlite::Connection::open(directory.join("sqlite"))?;
                connection.execute_batch(
                    "PRAGMA page_size = 8192; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
                     PRAGMA cache_size = -65536;
                     CREATE TABLE IF NOT EXISTS pages (id INTEGER PRIMARY KEY, hash BLOB UNIQUE, bytes BLOB);",
                )?;
                Self::Sqlite(connection)
            }
            _ => bail!("{name} is not redb, fjall or sqlite"),
        })
    }

    fn write_durably(&mut self, keys: impl Iterator<Item = [u8; 32]>) -> Result<()> {
        match self {
            Self::Redb(database) => {
                let mut transaction = database.begin_write()?;
                transaction.set_quick_repair(true);
                let mut table = transaction.open_table(TABLE)?;
                for key in keys {
                    table.insert(key, &create_page(&key)[..])?;
                }
                drop(table);
                transaction.commit()?;
            }
            Self::Fjall(database, keyspace) => {
                for key in keys {
                    keyspace.insert(key, create_page(&key))?;
                }
                database.persist(fjall::PersistMode::SyncAll)?;
            }
            Self::Sqlite(connection) => {
                let transaction = connection.transaction()?;
                for key in keys {
                    (transaction
                        .prepare_cached("INSERT INTO pages (hash, bytes) VALUES (?, ?)")?)
                    .execute((key, create_page(&key)))?;
                }
                transaction.commit()?;
            }
        }
        Ok(())
    }

    fn read_page(&self, key: [u8; 32]) -> Result<Vec<u8>> {
        Ok(match self {
            Self::Redb(database) => {
                let table = database.begin_read()?.open_table(TABLE)?;
                let page = redb::ReadableTable::get(&table, key)?.context("absent")?;
                page.value().to_vec()
            }
            Self::Fjall(_, keyspace) => keyspace.get(key)?.context("absent")?.to_vec(),
            Self::Sqlite(connection) => connection
                .prepare_cached("SELECT bytes FROM pages WHERE hash = ?")?
                .query_row([key], |row| row.get(0))?,
        })
    }
}

fn read_io_counter(name: &str) -> u64 {
    let text = fs::read_to_string("/proc/self/io").unwrap();
    let value = text
        .lines()
        .find_map(|line| line.strip_prefix(name)?.strip_prefix(": "));
    value.unwrap().parse().unwrap()
}

fn measure(label: &str, count: u64, run: impl FnOnce() -> Result<()>) -> Result<()> {
    let names = ["write_bytes", "read_bytes", "syscr"];
    let (start, before) = (Instant::now(), names.map(read_io_counter));
    run()?;
    print!(
        "{label}: {:.1} us",
        start.elapsed().as_secs_f64() * 1e6 / count as f64
    );
    for (name, before) in names.into_iter().zip(before) {
        print!(
            ", {name} {:.1}",
            (read_io_counter(name) - before) as f64 / count as f64
        );
    }
    println!();
    Ok(())
}

/// Returns the size of the files.
fn evict_files(path: &Path) -> Result<u64> {
    if path.is_dir() {
        return (fs::read_dir(path)?.map(|entry| evict_files(&entry?.path()))).sum();
    }
    let file = fs::File::open(path)?;
    file.sync_all()?;
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(std::os::unix::fs::MetadataExt::blocks(&file.metadata()?) * 512)
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [name, directory, mode, count] = &arguments[..] else {
        bail!("usage: catalog-store STORE DIRECTORY write|read PAGE_COUNT");
    };
    let (directory, count) = (Path::new(directory), count.parse::<u64>()?);
    if mode == "write" {
        let mut store = Store::open(name, directory)?;
        for (label, range, batch_length) in [
            ("bulk write, per page", 0..count, 10_000),
            (
                "checkpoints of 2,000 pages, per page",
                count..count + 40_000,
                2_000,
            ),
        ] {
            measure(label, range.end - range.start, || {
                (range.step_by(batch_length as usize)).try_for_each(|start| {
                    store.write_durably((start..start + batch_length).map(create_key))
                })
            })?;
        }
        std::process::exit(0);
    }
    println!(
        "size per page: {}",
        evict_files(directory)? / (count + 40_000)
    );
    let mut store = None;
    measure("open after a crash", 1, || {
        Store::open(name, directory).map(|opened| store = Some(opened))
    })?;
    let store = store.unwrap();
    let read_pages = |start: u64, length: u64| {
        (start..start + length).try_for_each(|index| {
            let key = create_key(index * 7919 % count);
            anyhow::ensure!(store.read_page(key)?.len() >= 400);
            Ok(())
        })
    };
    measure("first reads", 10_000, || read_pages(0, 10_000))?;
    measure("later cold reads", 10_000, || read_pages(10_000, 10_000))?;
    read_pages(20_000, 60_000)?;
    measure("reads from the page cache", 80_000, || {
        read_pages(0, 80_000)
    })
}
