//! Prints medians, ranges and ratios of alternating runs.

use anyhow::Result;

use super::machine::describe_machine;
use super::measurement::Figures;

/// The runs of one server, one per round.
pub struct Series {
    pub name: String,
    pub runs: Vec<Figures>,
}

impl Series {
    pub fn get_values(&self, name: &str) -> Vec<f64> {
        self.runs
            .iter()
            .flatten()
            .filter(|figure| figure.0 == name)
            .map(|figure| figure.1)
            .collect()
    }

    pub fn get_figure_names(&self) -> impl Iterator<Item = &str> {
        self.runs
            .iter()
            .take(1)
            .flatten()
            .map(|figure| figure.0.as_str())
    }

    /// Each role, with its work per CPU-second in each round.
    fn get_efficiencies(&self) -> impl Iterator<Item = (&str, Vec<f64>)> {
        let names = self
            .get_figure_names()
            .filter(|name| name.ends_with("/CPU-s"));
        names.filter_map(|name| Some((name.split_once(' ')?.0, self.get_values(name))))
    }
}

/// Keeps at least three significant digits.
fn format_number(value: f64) -> String {
    let decimals = if value.is_normal() {
        (2.0 - value.log10().floor()).clamp(0.0, 6.0)
    } else {
        0.0
    };
    format!("{value:.*}", decimals as usize)
}

pub fn format_median_and_range(mut values: Vec<f64>) -> String {
    values.sort_by(f64::total_cmp);
    let count = values.len();
    let median = values[(count - 1) / 2].midpoint(values[count / 2]);
    let [median, minimum, maximum] = [median, values[0], values[count - 1]].map(format_number);
    if count == 1 {
        return median;
    }
    format!("{median} ({minimum}-{maximum})")
}

pub fn format_run(figures: &Figures) -> String {
    let figures = figures.iter().filter(|(name, _)| {
        name.ends_with("/CPU-s") || name.ends_with("cores") || name.contains("p99")
    });
    Vec::from_iter(figures.map(|(name, value)| format!("{name} {}", format_number(*value))))
        .join(", ")
}

/// Prints each server's nonzero figures, the machine, and each server's ratios to the servers before
/// it, round by round.
pub fn print_summary(workload_name: &str, all_series: &[Series]) -> Result<()> {
    for series in all_series {
        println!(
            "{workload_name}, {}: median (range) of {} runs",
            series.name,
            series.runs.len()
        );
        for name in series.get_figure_names() {
            let values = series.get_values(name);
            if values.iter().any(|value| *value > 0.0) {
                println!("  {name:<24}{}", format_median_and_range(values));
            }
        }
    }
    println!("{}", describe_machine()?);
    for (index, series) in all_series.iter().enumerate() {
        for peer in &all_series[..index] {
            for (role, values) in series.get_efficiencies() {
                for (_, peer_values) in peer
                    .get_efficiencies()
                    .filter(|peer| [role, "nginx"].contains(&peer.0))
                {
                    let ratios = values
                        .iter()
                        .zip(peer_values)
                        .map(|(value, peer_value)| value / peer_value);
                    let ratios = format_median_and_range(ratios.collect());
                    println!(
                        "{workload_name}, {} to {}, {role} ratio: {ratios}",
                        series.name, peer.name
                    );
                }
            }
        }
    }
    Ok(())
}
