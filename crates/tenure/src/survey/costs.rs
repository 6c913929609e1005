//! What costs the cluster most, from each node's `TENURE.COSTS`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use serde::Serialize;
use tenure_fleet::{Client, Reply};

use super::questions::field;
use super::{Board, Surveyor};
use crate::table::table;

/// The nodes that matter most are the slowest to answer.
const PATIENCE: Duration = Duration::from_secs(2);

/// Each second.
#[derive(Clone, Copy, Default, Serialize)]
struct Cost {
    requests_per_second: f64,
    microseconds_per_second: f64,
    bytes_per_second: f64,
}

impl Cost {
    fn add(&mut self, other: Cost) {
        self.requests_per_second += other.requests_per_second;
        self.microseconds_per_second += other.microseconds_per_second;
        self.bytes_per_second += other.bytes_per_second;
    }
}

/// By the names in [`VIEWS`], with all but printable ASCII escaped.
type Labels = BTreeMap<&'static str, String>;

#[derive(Serialize)]
struct Row {
    #[serde(flatten)]
    labels: Labels,
    #[serde(flatten)]
    cost: Cost,
}

/// The lists that are shown, and what each tells apart.
const VIEWS: [(&str, &[&str]); 7] = [
    ("requests", &["node", "host", "user", "name", "command", "db", "key"]),
    ("keys", &["db", "key"]),
    ("prefixes", &["prefix"]),
    ("commands", &["command"]),
    ("users", &["user"]),
    ("hosts", &["host"]),
    ("nodes", &["node"]),
];

#[derive(Serialize)]
pub struct Costs {
    total: Cost,
    /// Each has its costliest by time and its costliest by bytes, in the order of time.
    #[serde(flatten)]
    lists: BTreeMap<&'static str, Vec<Row>>,
    /// The nodes that are left out, and why.
    warnings: Vec<String>,
}

impl Surveyor {
    /// Watches for `span`, and keeps the `most` costliest of each kind.
    pub async fn costs(&self, span: Duration, most: usize) -> Result<Costs> {
        let board = Board::watch(&self.pool).await?;
        let mut nodes = Vec::from_iter(board.now.view.nodes().iter().map(|node| board.compute_node(node, 0)));
        nodes.retain(|node| node.is_beating());
        let answers = self.questioner.ask_all(nodes.iter(), span + PATIENCE, |client, _| watch(client, span));
        let (mut rows, mut warnings, mut total) = (Vec::new(), Vec::new(), Cost::default());
        for (node, answer) in nodes.iter().zip(answers) {
            match answer {
                Ok(mut own) => {
                    own.iter_mut().for_each(|row| _ = row.labels.insert("node", node.address.clone()));
                    rows.append(&mut own);
                }
                Err(error) => warnings.push(format!("compute node {} is left out: {error:#}", node.address)),
            }
        }
        ensure!(!nodes.is_empty(), "no compute node is running");
        ensure!(warnings.len() < nodes.len(), "{}", warnings[0]);
        rows.iter().for_each(|row| total.add(row.cost));
        Ok(Costs {
            total,
            lists: VIEWS.map(|(list, labels)| (list, costliest(&rows, labels, most))).into(),
            warnings,
        })
    }
}

fn watch(client: &mut Client, span: Duration) -> Result<Vec<Row>> {
    match client.call(&["TENURE.COSTS", &span.as_millis().to_string()])? {
        Reply::Array(rows) => {
            rows.iter().map(|row| read(row, span).context("its reply is malformed")).collect()
        }
        Reply::Error(error) if error.starts_with("ERR unknown command") => bail!("its release is too old"),
        other => bail!("TENURE.COSTS answered {other:?}"),
    }
}

fn read(row: &Reply, span: Duration) -> Option<Row> {
    let number = |name| if let Reply::Integer(number) = field(row, name)? { Some(*number) } else { None };
    let mut labels = Labels::from([("db", number("database")?.to_string())]);
    for name in ["command", "key", "host", "user", "name"] {
        let Reply::Bulk(text) = field(row, name)? else { return None };
        labels.insert(name, text.escape_ascii().to_string());
    }
    labels.insert(
        "prefix",
        labels["key"].split_once(':').map_or(String::new(), |(start, _)| format!("{start}:")),
    );
    let rate = |name| Some(number(name)? as f64 / span.as_secs_f64());
    let cost = Cost {
        requests_per_second: rate("requests")?,
        microseconds_per_second: rate("microseconds")?,
        bytes_per_second: rate("bytes")?,
    };
    Some(Row { labels, cost })
}

fn costliest(rows: &[Row], names: &[&'static str], most: usize) -> Vec<Row> {
    let mut sums = BTreeMap::<Labels, Cost>::new();
    for Row { labels, cost } in rows {
        sums.entry(names.iter().map(|&name| (name, labels[name].clone())).collect()).or_default().add(*cost);
    }
    let mut rows = Vec::from_iter(sums.into_iter().map(|(labels, cost)| Row { labels, cost }));
    rows.sort_by_key(|row| Reverse(row.cost.bytes_per_second as u64));
    let mut ranked = Vec::from_iter(rows.into_iter().enumerate());
    ranked.sort_by_key(|(_, row)| Reverse(row.cost.microseconds_per_second as u64));
    let shown =
        ranked.into_iter().enumerate().filter(|&(by_time, (by_bytes, _))| by_time.min(by_bytes) < most);
    shown.map(|(_, (_, row))| row).collect()
}

impl Display for Costs {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Cost { requests_per_second: requests, microseconds_per_second: time, bytes_per_second: bytes } =
            self.total;
        let (cores, all_bytes) = (time / 1e6, ByteSize(bytes as u64));
        writeln!(formatter, "About {requests:.0} requests/s take {cores:.2} cores, and carry {all_bytes}/s")?;
        self.warnings.iter().try_for_each(|warning| writeln!(formatter, "! {warning}"))?;
        for (list, names) in VIEWS {
            let line = |Row { labels, cost }: &Row| {
                let show = |name| if labels[name].is_empty() { "-" } else { &labels[name] };
                format!(
                    "{:.0}%\t{:.3}\t{}\t{:.0}\t{}",
                    100.0 * cost.microseconds_per_second / time.max(1.0),
                    cost.microseconds_per_second / 1e6,
                    ByteSize(cost.bytes_per_second as u64),
                    cost.requests_per_second,
                    Vec::from_iter(names.iter().map(show)).join("\t"),
                )
            };
            let head = format!("TIME\tCORES\tBYTES/S\tREQUESTS/S\t{}", names.join("\t").to_uppercase());
            formatter.write_str(&table(&head, self.lists[list].iter().map(line)))?;
        }
        Ok(())
    }
}
