//! `splitkey stats` and `splitkey top`.

use std::{
    io::{IsTerminal, Write},
    time::Duration,
};

use anyhow::ensure;
use splitkey_admin_api::traffic::{Dimension, MAX_PERIOD, TrafficReport, collect_traffic};

use super::status::format_rows;
use crate::admin::{Admin, AdminArguments};

const TOP_PERIOD: Duration = Duration::from_secs(10);
const TOP_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
struct ReportOptions {
    #[command(flatten)]
    admin: AdminArguments,
    /// The tables to print [default: all]
    #[arg(long, value_delimiter = ',')]
    by: Vec<Dimension>,
    /// Rows in each table [default: 20 with --by, otherwise 5]
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,
    /// Print JSON, one line per report
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: ReportOptions,
    /// The period until now, at most 7d
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = parse_period)]
    last: Duration,
}

#[derive(clap::Args)]
pub struct TopArguments {
    #[command(flatten)]
    options: ReportOptions,
    /// Print one report and exit
    #[arg(long)]
    once: bool,
}

fn parse_period(text: &str) -> anyhow::Result<Duration> {
    let period = humantime::parse_duration(text)?;
    ensure!(period <= MAX_PERIOD, "origins keep statistics for 7 days");
    Ok(period)
}

pub async fn run(Arguments { options, last }: Arguments) -> anyhow::Result<()> {
    let admin = options.load_admin().await?;
    let text = options.fetch_report(&admin, last).await?;
    Ok(std::io::stdout().write_all(text.as_bytes())?)
}

pub async fn run_top(TopArguments { options, once }: TopArguments) -> anyhow::Result<()> {
    let (admin, mut output) = (options.load_admin().await?, std::io::stdout());
    loop {
        let text = options.fetch_report(&admin, TOP_PERIOD).await?;
        if output.is_terminal() && !options.json && !once {
            output.write_all(CLEAR_SCREEN.as_bytes())?;
        }
        output.write_all(text.as_bytes())?;
        if once {
            return Ok(());
        }
        tokio::time::sleep(TOP_REFRESH_INTERVAL).await;
    }
}

impl ReportOptions {
    async fn load_admin(&self) -> anyhow::Result<Admin> {
        let admin = Admin::load(&self.admin.config).await?;
        splitkey_link::resolve_all_endpoints(&admin.origins).await;
        Ok(admin)
    }

    async fn fetch_report(&self, admin: &Admin, period: Duration) -> anyhow::Result<String> {
        let traffic = collect_traffic(&admin.rpc, &admin.origins, period).await;
        let report = match &self.by[..] {
            [] => traffic.create_report(&Dimension::ALL, self.limit.unwrap_or(5)),
            dimensions => traffic.create_report(dimensions, self.limit.unwrap_or(20)),
        };
        let causes =
            (report.incomplete_origins.iter()).map(|(name, cause)| format!("\n  {name}: {cause}"));
        ensure!(
            traffic.counting_origin_count > 0,
            "no origin has sent statistics:{}",
            String::from_iter(causes)
        );
        Ok(match self.json {
            true => serde_json::to_string(&report)? + "\n",
            false => format_report(&report),
        })
    }
}

fn format_report(report: &TrafficReport) -> String {
    let mut text = report.list_notes().join("\n") + "\n";
    for (&dimension, _) in report.by.iter().filter(|(_, rows)| !rows.is_empty()) {
        let mut rows = report.list_rows(dimension);
        // A long key in the last column does not displace the numbers.
        rows.iter_mut().for_each(|row| row.rotate_left(1));
        text = text + "\n" + &format_rows(rows);
    }
    text
}
