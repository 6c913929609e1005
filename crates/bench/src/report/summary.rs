//! The text that a run ends with.

use std::fmt::{self, Write};

use bytesize::ByteSize;
use clap::ValueEnum;

use super::latencies::INFINITE;
use super::timeline::{Judgement, Percentiles, SecondFigures, Timeline, Wait};
use crate::history::{MILLISECOND, SECOND, seconds};
use crate::load::Pace;
use crate::plan::Plan;
use crate::progress::grouped;
use crate::scenario::Sample;

impl fmt::Display for Wait {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let milliseconds = self.0 as f64 / MILLISECOND as f64;
        formatter.pad(&match self.0 {
            INFINITE.. => "never".to_owned(),
            SECOND.. => format!("{:.2} s", seconds(self.0)),
            _ if milliseconds >= 100.0 => format!("{milliseconds:.0} ms"),
            _ => format!("{milliseconds:.2} ms"),
        })
    }
}

pub fn describe(plan: &Plan) -> String {
    let workload = plan.workload.to_possible_value().expect("no workload is hidden");
    let pace = match plan.pace {
        Pace::Open { peak, .. } => format!("{} requests/s", grouped(peak)),
        Pace::Closed { outstanding } => {
            format!("{} requests outstanding", outstanding * plan.threads * plan.keys.part.count as usize)
        }
    };
    let hot = if plan.mix.hot_rate > 0.0 {
        format!(" and {} hot", grouped(plan.mix.hot_rate))
    } else {
        String::new()
    };
    let shape = if plan.tuning.depth > 1 { "multiplexed" } else { "pooled" };
    let (keys, size) = (grouped(plan.keys.ordinary.into()), grouped(plan.value_size as f64));
    let data = match plan.keys.zones {
        0 => format!("{keys} keys of {size} B"),
        zones => format!("{keys} drivers in {zones} zones"),
    };
    format!("{}: {pace}{hot}, {shape}, {data}, seed {}", workload.get_name(), plan.seed)
}

pub fn summarise(timeline: &Timeline<'_>) -> Result<String, fmt::Error> {
    let mut text = format!("{}\n", describe(timeline.plan));
    if let Some(fleet) = &timeline.plan.fleet {
        let (cache, memory) = (ByteSize(fleet.cache_bytes), ByteSize(fleet.memory_bytes));
        let copies = if fleet.copies == 1 { "one copy" } else { "two copies" };
        let (compute_nodes, memory_nodes) = (fleet.compute_nodes, fleet.memory_nodes);
        writeln!(
            text,
            "{compute_nodes} compute nodes with {cache} of cache, {memory_nodes} memory nodes of {memory}, {copies}"
        )?;
    }
    write_latencies(timeline, &mut text)?;
    write_events(timeline, &mut text)?;
    write_costs(timeline, &mut text)?;
    write_verdict(timeline, &mut text)?;
    Ok(text)
}

fn write_latencies(Timeline { totals, seconds, plan, .. }: &Timeline<'_>, text: &mut String) -> fmt::Result {
    let worst = |pick: fn(&SecondFigures<'_>) -> Wait| seconds.iter().map(pick).max();
    let [read, write] = plan.request_names();
    let rows = [
        (read, &totals.get, worst(|second| second.excused_get_p99_ms)),
        (write, &totals.set, worst(|second| second.excused_set_p99_ms)),
        ("GET, not hot", &totals.ordinary_get, None),
        ("SET, not hot", &totals.ordinary_set, None),
        ("before sent", &totals.send_delay, None),
        ("sent again", &totals.retried, None),
    ];
    writeln!(
        text,
        "\n{:12}{:>13}{:>10}{:>10}{:>10}{:>10}  worst second's p99",
        "", "requests", "p50", "p99", "p99.9", "longest"
    )?;
    for (name, Percentiles { count, p50_ms, p99_ms, p999_ms, longest_ms }, worst) in rows {
        if *count > 0 {
            let (count, worst) = (grouped(*count as f64), or_dash(worst));
            writeln!(
                text,
                "{name:12}{count:>13}{p50_ms:>10}{p99_ms:>10}{p999_ms:>10}{longest_ms:>10}{worst:>20}"
            )?;
        }
    }
    Ok(())
}

fn write_events(timeline: &Timeline<'_>, text: &mut String) -> fmt::Result {
    if timeline.events.is_empty() {
        return Ok(());
    }
    let width = timeline.events.iter().map(|event| event.event.len()).max().unwrap_or(0).max(5);
    let mut row = |[at, event, slots, back, balanced, before, unmoved, moved, longest, traffic]: [&str;
                       10]| {
        writeln!(
            text,
            "{at:>7}  {event:width$}{slots:>7}{back:>10}{balanced:>10}{before:>10}{unmoved:>10}{moved:>10}{longest:>10}{traffic:>8}"
        )
    };
    let read_p99 = &format!("{} p99", timeline.plan.request_names()[0]);
    row(["\n       ", "", "", "keys back", "balanced", read_p99, "unmoved", "moved", "moved", "pool"])?;
    row(["at", "event", "slots", "after", "after", "before", read_p99, "p99", "longest", "traffic"])?;
    for event in &timeline.events {
        let if_any = |percentiles: &Percentiles, wait: Wait| or_dash((percentiles.count > 0).then_some(wait));
        row([
            &format!("{:.1} s", event.at_s),
            &event.event,
            &event.slots_touched.to_string(),
            &or_dash(event.keys_back_after_ms),
            &or_dash(event.balanced_after_ms),
            &event.get_p99_before_ms.to_string(),
            &if_any(&event.unmoved_get, event.unmoved_get.p99_ms),
            &if_any(&event.moved, event.moved.p99_ms),
            &if_any(&event.moved, event.moved.longest_ms),
            &or_dash(event.pool_traffic_ratio.map(|ratio| format!("{ratio:.2}x"))),
        ])?;
    }
    Ok(())
}

fn write_costs(Timeline { totals, seconds, incidents, .. }: &Timeline<'_>, text: &mut String) -> fmt::Result {
    let best = seconds.iter().map(|second| second.answered).max().unwrap_or(0) as f64;
    writeln!(
        text,
        "\nanswered   {} a second; {} in the best",
        grouped(totals.answered_per_second),
        grouped(best)
    )?;
    if let (Some(verbs), Some(bytes)) = (totals.pool_verbs_per_request, totals.pool_bytes_per_request) {
        let rounded = |figure: Option<f64>| or_dash(figure.map(|figure| format!("{figure:.3}")));
        let (per_read, written) =
            (rounded(totals.pool_verbs_per_read), rounded(totals.pool_bytes_written_per_byte_put));
        writeln!(
            text,
            "pool       {per_read} verbs a read; {verbs:.3} verbs and {bytes:.0} B a request; {written} B written a byte put"
        )?;
    }
    let most = |pick: fn(&Sample) -> u64| {
        seconds.iter().filter_map(|second| second.servers).map(pick).max().unwrap_or(0)
    };
    if let Some(efficiency) = totals.requests_per_cpu_second {
        let (efficiency, compute, memory) = (grouped(efficiency), totals.compute_cores, totals.memory_cores);
        writeln!(
            text,
            "CPU        {efficiency} requests a CPU second; {compute:.2} cores serving, {memory:.2} in memory nodes"
        )?;
        let largest = ByteSize(most(|sample| sample.largest_compute_resident_bytes));
        let total = ByteSize(most(|sample| sample.total_resident_bytes));
        writeln!(text, "resident   at most {largest} in a serving node, {total} in all")?;
    }
    let mut balance: Vec<_> = seconds.iter().map(|second| second.busiest_over_mean).collect();
    balance.sort_by(f64::total_cmp);
    let (median, worst) = (balance[balance.len() / 2], balance[balance.len() - 1]);
    let ranges = most(|sample| sample.slot_ranges as u64);
    writeln!(
        text,
        "balance    busiest node {median:.2} times the mean, {worst:.2} at worst; up to {ranges} slot ranges"
    )?;
    let [redirects, refusals, lost] = [incidents.redirects, incidents.refusals, incidents.connections_lost]
        .map(|count| grouped(count as f64));
    writeln!(
        text,
        "retried    after {redirects} redirects, {refusals} refusals and {lost} lost connections"
    )?;
    if incidents.generated_late * 1000 > totals.get.count + totals.set.count {
        writeln!(
            text,
            "generator  itself over 1 ms late with {} requests",
            grouped(incidents.generated_late as f64)
        )?;
    }
    Ok(())
}

fn write_verdict(timeline: &Timeline<'_>, text: &mut String) -> fmt::Result {
    let Timeline { verdict, totals, check, plan, .. } = timeline;
    writeln!(text, "\nlimits     {}", judged(&verdict.limits))?;
    if plan.events.iter().any(|event| event.action.is_fault()) {
        writeln!(text, "unexcused  {}", judged(&verdict.limits_without_excuses))?;
    }
    if !verdict.limits.held {
        writeln!(text, "doubled    {}", judged(&verdict.doubled_limits))?;
    }
    let longest = totals.get.longest_ms.max(totals.set.longest_ms);
    writeln!(
        text,
        "errors     {} requests failed; longest wait for an answer: {longest}",
        grouped(totals.failed as f64)
    )?;
    for (error, &count) in &timeline.incidents.errors {
        writeln!(text, "           {} x {error}", grouped(count as f64))?;
    }
    if !timeline.crashes.is_empty() {
        writeln!(text, "CRASHED    {}", timeline.crashes.join(", "))?;
    }
    if timeline.keys_unread > 0 {
        writeln!(text, "UNREAD     {} keys could not be read back", grouped(timeline.keys_unread as f64))?;
    }
    let (checked, unknown) = (grouped(check.operations_checked as f64), grouped(check.unknown_writes as f64));
    if check.wrong_keys == 0 {
        return writeln!(
            text,
            "answers    none wrong of {checked} checked; {unknown} writes of unknown outcome"
        );
    }
    let warmup = seconds(plan.warmup);
    writeln!(
        text,
        "WRONG      answers for {} keys (times include the {warmup} s warm-up):",
        check.wrong_keys
    )?;
    for wrong in &check.examples {
        let name = plan.keys.name(wrong.key);
        let driver = if plan.keys.zones > 0 { format!(", driver {}", wrong.key) } else { String::new() };
        writeln!(
            text,
            "           {} (slot {}){driver}: {}",
            name.as_bytes().escape_ascii(),
            name.slot(),
            wrong.explanation
        )?;
    }
    Ok(())
}

fn judged(Judgement { held, late_seconds, p999_ms, late_requests }: &Judgement) -> String {
    let listed: Vec<_> = late_seconds.iter().take(8).map(ToString::to_string).collect();
    let more = if late_seconds.len() > listed.len() { ", ..." } else { "" };
    let seconds = match late_seconds.len() {
        0 => "no late second".to_owned(),
        1 => format!("1 late second ({})", listed[0]),
        count => format!("{count} late seconds ({}{more})", listed.join(", ")),
    };
    let verdict = if *held { "held" } else { "MISSED" };
    format!("{verdict}: {seconds}, p99.9 {p999_ms}, {} late requests", grouped(*late_requests as f64))
}

fn or_dash(figure: Option<impl ToString>) -> String {
    figure.map_or("-".to_owned(), |figure| figure.to_string())
}
