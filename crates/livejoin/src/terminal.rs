//! Draws live results in a terminal. Rows that have just changed are highlighted.

use std::collections::HashMap;
use std::io;
use std::time::{Duration, Instant};

use console::{Alignment, Term, measure_text_width, pad_str, style, truncate_str};
use livejoin_data::unescape_reserved_keys;
use livejoin_load::client::{Outcome, Staleness};
use serde_json::value::RawValue;

/// Keeps values unparsed, so that the numbers in `json` values are shown with every digit.
pub type LiveClient = livejoin_load::client::LiveClient<Box<RawValue>>;

pub const REDRAW_INTERVAL: Duration = Duration::from_millis(50);
const HIGHLIGHT_DURATION: Duration = Duration::from_millis(800);
const COLUMN_GAP: &str = "  ";
const COLUMN_WIDTH_MIN: usize = 4;
/// The title, the column names and a blank line.
const TABLE_OVERHEAD_LINE_COUNT: usize = 3;
/// More than any terminal shows. Further rows are only counted.
const FORMATTED_ROW_COUNT_MAX: usize = 500;

/// The formatted result of one subscription.
pub struct LiveTable {
    subscription_id: u32,
    title: String,
    summary: String,
    pub staleness: Option<Staleness>,
    column_names: Vec<String>,
    /// Each with the time at which it appeared, unless it is from the first result.
    rows: Vec<(Vec<String>, Option<Instant>)>,
}

impl LiveTable {
    pub fn new(subscription_id: u32, title: String) -> Self {
        Self {
            subscription_id,
            title,
            summary: "loading".to_owned(),
            staleness: None,
            column_names: Vec::new(),
            rows: Vec::new(),
        }
    }

    pub fn update_rows(&mut self, client: &LiveClient) {
        let Some(subscription) = client.get_subscription(self.subscription_id) else { return };
        let (Some(version), result) = (subscription.version, &subscription.result) else { return };
        self.summary = format!("{} rows at version {version}", result.get_row_count());
        if matches!(subscription.outcome, Outcome::Skipped | Outcome::Unchanged) {
            return;
        }
        let change_time = (subscription.outcome != Outcome::FirstResult).then(Instant::now);
        let previous_rows: HashMap<_, _> = self.rows.drain(..).collect();
        self.column_names = result.get_columns().iter().map(|column| escape_control_characters(&column.name)).collect();
        for row in result.iterate_rows().take(FORMATTED_ROW_COUNT_MAX) {
            let cells: Vec<_> = row.iter().map(|json| format_value(json)).collect();
            let appearance_time = previous_rows.get(&cells).copied().unwrap_or(change_time);
            self.rows.push((cells, appearance_time));
        }
    }

    fn format_lines(&self, row_count: usize, line_width: usize) -> Vec<String> {
        let rows = &self.rows[..row_count.min(self.rows.len())];
        let all_cells = || rows.iter().map(|(cells, _)| cells).chain([&self.column_names]);
        let measure_column =
            |index: usize| all_cells().map(|cells| measure_text_width(&cells[index])).max().unwrap_or(0);
        let widths = fit_widths((0..self.column_names.len()).map(measure_column).collect(), line_width);
        let format_row = |cells: &[String]| {
            let pad_cell = |(cell, &width): (&String, _)| {
                pad_str(&truncate_str(cell, width, "…"), width, Alignment::Left, None).into_owned()
            };
            cells.iter().zip(&widths).map(pad_cell).collect::<Vec<_>>().join(COLUMN_GAP)
        };
        let heading = format!("{}  {}", style(&self.title).bold(), style(&self.summary).dim());
        let mut lines = vec![
            match &self.staleness {
                // The end of a long line is cut off.
                Some(Staleness { message, .. }) => {
                    format!("{} {heading}  {}", style("STALE").red().bold(), escape_control_characters(message))
                }
                None => heading,
            },
            style(format_row(&self.column_names)).underlined().to_string(),
        ];
        lines.extend(rows.iter().map(|(cells, appearance_time)| match appearance_time {
            Some(time) if time.elapsed() < HIGHLIGHT_DURATION => style(format_row(cells)).green().bold().to_string(),
            _ => format_row(cells),
        }));
        lines.push(String::new());
        lines
    }
}

/// Narrows the widest columns until the row fits `line_width`.
fn fit_widths(mut widths: Vec<usize>, line_width: usize) -> Vec<usize> {
    widths.iter_mut().for_each(|width| *width = line_width.min(*width));
    let available_width = line_width.saturating_sub(COLUMN_GAP.len() * widths.len().saturating_sub(1));
    for _ in available_width..widths.iter().sum() {
        match widths.iter_mut().max() {
            Some(width) if *width > COLUMN_WIDTH_MIN => *width -= 1,
            _ => break,
        }
    }
    widths
}

fn format_value(json: &RawValue) -> String {
    match serde_json::from_str::<Option<String>>(json.get()) {
        Ok(text) => escape_control_characters(&text.unwrap_or_default()),
        Err(_) => escape_control_characters(&unescape_reserved_keys(json.get()).replace(['\n', '\r', '\t'], " ")),
    }
}

/// Keeps stored text and names from sending escape sequences to the terminal.
pub fn escape_control_characters(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}

/// The terminal's alternate screen, which is left on drop.
pub struct Screen {
    terminal: Term,
    previous_frame: String,
}

impl Screen {
    pub fn open() -> Self {
        let terminal = Term::stdout();
        _ = terminal.write_str("\x1b[?1049h\x1b[?25l");
        Self { terminal, previous_frame: String::new() }
    }

    /// Earlier tables get at most an equal share of the remaining lines, and the last one gets the rest.
    pub fn draw_tables(&mut self, header: &str, tables: &[LiveTable]) -> io::Result<()> {
        let (height, width) = self.terminal.size();
        let (height, width) = (usize::from(height), usize::from(width));
        let mut lines: Vec<_> = header.lines().map(str::to_owned).collect();
        for (index, table) in tables.iter().enumerate() {
            let line_count = height.saturating_sub(lines.len()) / (tables.len() - index);
            lines.extend(
                table.format_lines(line_count.saturating_sub(TABLE_OVERHEAD_LINE_COUNT), width.saturating_sub(1)),
            );
        }
        let visible_lines: Vec<_> =
            lines.iter().take(height).map(|line| truncate_str(line, width.saturating_sub(1), "")).collect();
        // Move to the origin, and erase the remainder of each line and of the screen.
        let frame = format!("\x1b[H{}\x1b[J", visible_lines.join("\x1b[K\n"));
        if frame != self.previous_frame {
            self.terminal.write_str(&frame)?;
            self.previous_frame = frame;
        }
        Ok(())
    }
}

impl Drop for Screen {
    fn drop(&mut self) {
        _ = self.terminal.write_str("\x1b[?25h\x1b[?1049l");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn narrow_widest_column_and_escape_control_characters() {
        let mut table = LiveTable::new(1, "board".to_owned());
        table.column_names = vec!["id".to_owned(), "title".to_owned()];
        for (id, title) in [("7", r#""Crash on save and on export""#), ("12", r#""a\u001b[2J""#)] {
            table.rows.push(([id, title].map(|json| format_value(serde_json::from_str(json).unwrap())).into(), None));
        }
        let lines = table.format_lines(5, 18).join("\n");
        assert_eq!(
            console::strip_ansi_codes(&lines),
            "board  loading\nid  title         \n7   Crash on save…\n12  a\u{fffd}[2J         \n"
        );
        table.staleness = Some(Staleness { cause: "log".to_owned(), message: "no quorum".to_owned() });
        assert_eq!(console::strip_ansi_codes(&table.format_lines(5, 18)[0]), "STALE board  loading  no quorum");
    }
}
