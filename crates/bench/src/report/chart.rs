//! The timeline as an SVG chart: panels one above another, with the events drawn through them all.

use anyhow::Result;
use plotters::coord::Shift;
use plotters::prelude::*;

use super::summary::describe;
use super::timeline::{BALANCE_LIMIT, SecondFigures, Timeline, WRITE_LIMIT, Wait, pool_bytes};
use crate::history::SECOND;
use crate::progress::grouped;

const WIDTH: u32 = 1000;
const PANEL_HEIGHT: u32 = 175;
const FONT: &str = "sans-serif";
const BLUE: RGBColor = RGBColor(0, 114, 178);
const ORANGE: RGBColor = RGBColor(213, 94, 0);
const GREY: RGBColor = RGBColor(110, 110, 110);
const PALE: RGBColor = RGBColor(232, 232, 232);

struct Panel {
    title: &'static str,
    /// Then the values are powers of ten.
    logarithmic: bool,
    lines: Vec<Line>,
}

struct Line {
    colour: RGBAColor,
    values: Vec<f64>,
    limit: Option<f64>,
}

fn panels(timeline: &Timeline<'_>) -> Vec<Panel> {
    let line = |colour: RGBAColor, limit, value: &dyn Fn(&SecondFigures<'_>) -> f64| Line {
        colour,
        values: timeline.seconds.iter().map(value).collect(),
        limit,
    };
    let plain = |title, limit, value| Panel {
        title,
        logarithmic: false,
        lines: vec![line(BLUE.into(), limit, value)],
    };
    // In milliseconds. A failed request is drawn at the top.
    let power = |wait: Wait| (wait.0.clamp(10, 10 * SECOND) as f64).log10() - 3.0;
    let latency = Panel {
        title: "p99 in ms: reads blue, writes orange, limits dashed, excused waits pale",
        logarithmic: true,
        lines: vec![
            line(BLUE.mix(0.25), None, &|second| power(second.get.p99_ms)),
            line(ORANGE.mix(0.25), None, &|second| power(second.set.p99_ms)),
            line(BLUE.into(), Some(power(Wait(timeline.plan.read_limit()))), &|second| {
                power(second.excused_get_p99_ms)
            }),
            line(ORANGE.into(), Some(power(Wait(WRITE_LIMIT))), &|second| power(second.excused_set_p99_ms)),
        ],
    };
    let mut panels = vec![
        plain("Requests answered a second", None, &|second| second.answered as f64),
        latency,
        plain("Nodes answering", None, &|second| second.nodes as f64),
        plain("Busiest node over the mean", Some(BALANCE_LIMIT), &|second| second.busiest_over_mean),
    ];
    if timeline.totals.pool_bytes_per_request.is_some() {
        panels.push(plain("Pool bytes a request", None, &|second| {
            second.servers.and_then(|sample| pool_bytes(&sample.counters)).unwrap_or(0.0)
                / (second.get.count + second.set.count).max(1) as f64
        }));
    }
    panels
}

pub fn draw(timeline: &Timeline<'_>) -> Result<String> {
    let (mut svg, panels) = (String::new(), panels(timeline));
    let height = 60 + PANEL_HEIGHT * panels.len() as u32;
    let page = SVGBackend::with_string(&mut svg, (WIDTH, height)).into_drawing_area();
    page.fill(&WHITE)?;
    page.draw(&Text::new(describe(timeline.plan), (80, 12), (FONT, 20)))?;
    page.draw(&Text::new(
        "seconds",
        (WIDTH as i32 / 2, height as i32 - 20),
        (FONT, 15).into_font().color(&GREY),
    ))?;
    let areas = page.margin(38, 22, 0, 20).split_evenly((panels.len(), 1));
    for (index, (panel, area)) in panels.iter().zip(&areas).enumerate() {
        draw_panel(panel, area, timeline, index == 0)?;
    }
    page.present()?;
    drop((page, areas));
    Ok(svg)
}

fn draw_panel(
    panel: &Panel,
    area: &DrawingArea<SVGBackend<'_>, Shift>,
    timeline: &Timeline<'_>,
    name_events: bool,
) -> Result<()> {
    let values = panel.lines.iter().flat_map(|line| line.values.iter().chain(&line.limit)).copied();
    let (lowest, highest) = (values.clone().fold(0.0, f64::min), values.fold(1.0, f64::max));
    let headroom = if name_events && !timeline.events.is_empty() { 1.5 } else { 1.1 };
    let (bottom, top) =
        if panel.logarithmic { (lowest.floor(), highest.floor() + 1.0) } else { (0.0, highest * headroom) };
    let end = timeline.seconds.len() as f64;
    area.draw(&Text::new(panel.title, (80, 6), (FONT, 16)))?;
    let mut chart = ChartBuilder::on(area)
        .margin_top(26)
        .x_label_area_size(22)
        .y_label_area_size(80)
        .build_cartesian_2d(0.0..end, bottom..top)?;
    let label = |&value: &f64| match panel.logarithmic {
        true if value.fract() == 0.0 => 10_f64.powf(value).to_string(),
        true => String::new(),
        false if value.fract() == 0.0 => grouped(value),
        false => format!("{value:.1}"),
    };
    chart
        .configure_mesh()
        .disable_x_mesh()
        .max_light_lines(0)
        .bold_line_style(PALE)
        .axis_style(GREY)
        .label_style((FONT, 14).into_font().color(&GREY))
        .x_label_formatter(&|second| second.to_string())
        .y_labels(if panel.logarithmic { (top - bottom) as usize + 1 } else { 5 })
        .y_label_formatter(&label)
        .draw()?;
    // The pixel from which each row of names is free. A name that fits in no row is left out.
    let mut rows_free_from = [0; 3];
    for event in &timeline.events {
        chart.draw_series(LineSeries::new([(event.at_s, bottom), (event.at_s, top)], GREY.mix(0.5)))?;
        let name =
            event.event.split(' ').take_while(|&word| word != "for").take(2).collect::<Vec<_>>().join(" ");
        let left = chart.backend_coord(&(event.at_s, top)).0;
        let right = left + 7 * name.len() as i32;
        let row = rows_free_from.iter().position(|&free_from| free_from <= left);
        if let Some(row) = row.filter(|_| name_events && right <= WIDTH as i32) {
            rows_free_from[row] = right;
            let name = Text::new(name, (3, 12 * row as i32), (FONT, 13).into_font().color(&GREY));
            chart.draw_series([EmptyElement::at((event.at_s, top)) + name])?;
        }
    }
    for line in &panel.lines {
        if let Some(limit) = line.limit {
            chart.draw_series(DashedLineSeries::new(
                [(0.0, limit), (end, limit)],
                6,
                5,
                line.colour.into(),
            ))?;
        }
        let points = line.values.iter().enumerate().map(|(second, &value)| (second as f64 + 0.5, value));
        chart.draw_series(LineSeries::new(points, line.colour.stroke_width(2)))?;
    }
    Ok(())
}
