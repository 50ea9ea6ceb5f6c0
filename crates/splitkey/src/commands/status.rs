//! `splitkey status`.

use std::io::Write;

use anyhow::ensure;
use splitkey_admin_api::{
    status::{EdgeStatus, OriginStatus, RegionStatus, SiteStatus},
    summary::ProblemGroup,
    view::{Cell, Row},
};
use splitkey_link::cluster_follower::RecordPaths;

use crate::{
    admin::{Admin, AdminArguments, AdminConfig},
    config::load_config,
    site_check::describe_absent_site,
    table::format_table,
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let admin = Admin::load_for_any_cluster(&arguments.admin.config).await?;
    splitkey_link::resolve_all_endpoints(&admin.origins).await;
    let status = super::edges::collect_fleet_status(&admin, &arguments.admin.config).await;
    let text = match arguments.json {
        true => serde_json::to_string_pretty(&status)? + "\n",
        false => format_status(&status),
    };
    std::io::stdout().write_all(text.as_bytes())?;
    let config: AdminConfig = load_config(&arguments.admin.config)?;
    let paths = RecordPaths::beside_certificate(&config.credentials);
    let expected = paths.read_record().get_expected_cluster();
    if !config.rehearsal && expected.check_epoch(status.identity.as_ref()).is_err() {
        splitkey_publisher::print_diagnostic!("{}", describe_absent_site(&paths));
    }
    ensure!(
        status.generation.is_some(),
        "no reachable origin has a quorum"
    );
    Ok(())
}

fn format_status(status: &SiteStatus) -> String {
    let figures = status.list_figures().into_iter();
    let figures: Vec<_> = figures
        .map(|figure| {
            [
                figure.label.into(),
                format_cell(&figure.value),
                figure.detail,
            ]
        })
        .collect();
    let notes = status.list_notes().into_iter();
    let mut sections = vec![status.get_verdict() + ".\n"];
    sections.extend(status.group_problems(None).iter().map(format_problem_group));
    sections.extend([
        String::from_iter(notes.map(|(label, text)| format!("{label}: {text}\n"))),
        format_table(&figures),
        format_rows(
            status
                .origins
                .iter()
                .map(OriginStatus::create_row)
                .collect(),
        ),
        format_rows(status.list_archive_rows())
            + &(status.describe_unlisted_archives()).map_or(String::new(), |note| note + "\n"),
        format_rows(
            status
                .regions
                .iter()
                .map(RegionStatus::create_row)
                .collect(),
        ),
        format_rows(status.edges.iter().map(EdgeStatus::create_row).collect()),
    ]);
    sections.retain(|section| !section.is_empty());
    sections.join("\n")
}

fn format_problem_group(group: &ProblemGroup) -> String {
    let mut text = String::new();
    for line in &group.lines {
        let subjects = line.subjects.iter().map(|(names, region)| match region {
            Some(region) if names.is_empty() => region.to_string(),
            Some(region) => format!("{names} ({region})"),
            None => names.clone(),
        });
        text += &format!("(!) {}", Vec::from_iter(subjects).join(", "));
        if line.omitted_count > 0 {
            text += &format!(" and {} more", line.omitted_count);
        }
        text += &format!(": {}\n", line.message);
    }
    format!(
        "{text}    {}\n    What to do: {}\n",
        group.impact, group.action
    )
}

pub(super) fn format_rows(rows: Vec<Row>) -> String {
    let headings = rows.first().map(|row| {
        row.iter()
            .map(|(heading, _)| heading.to_uppercase())
            .collect()
    });
    let cells = rows
        .iter()
        .map(|row| row.iter().map(|(_, cell)| format_cell(cell)).collect());
    format_table(&headings.into_iter().chain(cells).collect::<Vec<Vec<_>>>())
}

fn format_cell(cell: &Cell) -> String {
    cell.text.clone() + if cell.is_problem { " (!)" } else { "" }
}
