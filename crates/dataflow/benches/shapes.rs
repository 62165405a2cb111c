//! The first result of queries that a chat application would write, against the messages in its busiest channel.
//!
//! Usage: `cargo bench -p livejoin-dataflow --bench shapes [-- ROW_COUNT...]`. Prints a Markdown table.

#[expect(dead_code, reason = "this benchmark applies no records")]
mod support;

use support::{Driver, Record, measure_cpu_time};

const SCHEMA: &str = "
    CREATE TABLE users (id bigint PRIMARY KEY, name bigint NOT NULL);
    CREATE TABLE channels (id bigint PRIMARY KEY, name bigint NOT NULL);
    CREATE TABLE members (id bigint PRIMARY KEY, channel_id bigint NOT NULL, user_id bigint NOT NULL, read_id bigint NOT NULL);
    CREATE TABLE messages (id bigint PRIMARY KEY, channel_id bigint NOT NULL, author_id bigint NOT NULL, sent_at bigint NOT NULL);";

const USER_COUNT: i64 = 100;
const CHANNEL_COUNT: i64 = 20;
const QUIET_CHANNEL_MESSAGE_COUNT: i64 = 100;
const UNREAD_MESSAGE_COUNT: i64 = 30;

/// Every parameter is 1, which is the busy channel, its name, and a member of all channels.
const QUERIES: [(&str, &str); 16] = [
    ("Newest messages", "SELECT id FROM messages WHERE channel_id = :channel ORDER BY id DESC LIMIT 50"),
    (
        "With a membership check",
        "SELECT m.id FROM members r JOIN messages m USING (channel_id) JOIN users u ON u.id = m.author_id
         WHERE r.user_id = :user AND r.channel_id = :channel ORDER BY m.sent_at DESC LIMIT 50",
    ),
    (
        "Of the channel with a name",
        "SELECT id FROM messages WHERE channel_id = (SELECT id FROM channels WHERE name = :name) ORDER BY id DESC LIMIT 50",
    ),
    (
        "Of all channels of a user",
        "SELECT m.id, u.name FROM messages m JOIN users u ON u.id = m.author_id
         WHERE m.channel_id IN (SELECT channel_id FROM members WHERE user_id = :user) ORDER BY m.id DESC LIMIT 50",
    ),
    (
        "Of a channel or an author",
        "SELECT id FROM messages WHERE channel_id = :channel OR author_id = :user ORDER BY sent_at DESC LIMIT 50",
    ),
    (
        "Of an optional, rare author",
        "SELECT id FROM messages WHERE channel_id = :channel AND (:user::bigint IS NULL OR author_id = :user)
         ORDER BY id DESC LIMIT 50",
    ),
    (
        "In an order that a parameter selects",
        "SELECT id FROM messages WHERE channel_id = :channel
         ORDER BY CASE WHEN :order = 1 THEN sent_at END DESC, CASE WHEN :order = 2 THEN author_id END, id LIMIT 50",
    ),
    (
        "Oldest unread messages",
        "SELECT m.id FROM members r JOIN messages m ON m.channel_id = r.channel_id AND m.id > r.read_id
         WHERE r.user_id = :user ORDER BY m.id LIMIT 50",
    ),
    (
        "Unread count per channel",
        "SELECT r.channel_id, (SELECT count(*) FROM messages m WHERE m.channel_id = r.channel_id AND m.id > r.read_id)
         FROM members r WHERE r.user_id = :user",
    ),
    (
        "The same, by GROUP BY",
        "SELECT r.channel_id, count(m.id) FROM members r
         LEFT JOIN messages m ON m.channel_id = r.channel_id AND m.id > r.read_id WHERE r.user_id = :user GROUP BY 1",
    ),
    (
        "Channels with unread messages",
        "SELECT r.channel_id FROM members r WHERE r.user_id = :user
         AND EXISTS (SELECT 1 FROM messages m WHERE m.channel_id = r.channel_id AND m.id > r.read_id)",
    ),
    (
        "Channels by their last message",
        "SELECT c.id, max(m.sent_at) FROM members r JOIN channels c ON c.id = r.channel_id
         JOIN messages m ON m.channel_id = c.id WHERE r.user_id = :user GROUP BY c.id ORDER BY 2 DESC LIMIT 10",
    ),
    (
        "A time range without a limit",
        "SELECT id FROM messages WHERE channel_id = :channel AND sent_at BETWEEN :start AND :start + 50",
    ),
    (
        "The count of a time range",
        "SELECT count(*) FROM messages WHERE channel_id = :channel AND sent_at >= :start AND sent_at < :start + 50",
    ),
    (
        "The last message per channel, by max",
        "SELECT m.id FROM members r JOIN messages m
         ON m.id = (SELECT max(id) FROM messages WHERE channel_id = r.channel_id) WHERE r.user_id = :user",
    ),
    ("The count of all messages", "SELECT count(*), max(sent_at) FROM messages WHERE channel_id = :channel"),
];

fn create_driver(sql: &str, row_count: i64) -> Driver {
    let (mut driver, mut rows) = (Driver::new(SCHEMA, sql, None), Record::new());
    let mut append_row = |table, values: &[i64]| {
        driver.append_change(&mut rows, table, &Vec::from_iter(values.iter().copied().map(Some)), true);
    };
    (0..USER_COUNT).for_each(|id| append_row("users", &[id, id]));
    let mut message_count = 0;
    for channel in (1..=CHANNEL_COUNT).rev() {
        let ids = message_count..message_count + if channel == 1 { row_count } else { QUIET_CHANNEL_MESSAGE_COUNT };
        message_count = ids.end;
        for (id, sent_at) in ids.zip(0..) {
            let author = if sent_at == 0 { 1 } else { 2 + id % (USER_COUNT - 2) };
            append_row("messages", &[id, channel, author, sent_at]);
        }
        append_row("channels", &[channel, channel]);
        append_row("members", &[channel, channel, 1, message_count - 1 - UNREAD_MESSAGE_COUNT]);
    }
    driver.load_rows(&rows);
    driver
}

/// Formats the processed rows and the CPU time.
fn measure_first_result(sql: &str, row_count: i64) -> String {
    let mut driver = create_driver(sql, row_count);
    let query = driver.application.list_queries()[0].clone();
    let cpu_time = measure_cpu_time(|| _ = driver.create_view(&vec![1; query.parameters.len()]));
    format!("{} ({cpu_time:.0?})", driver.dataflow.get_processed_row_count(query.fingerprint))
}

fn main() {
    let row_counts: Vec<i64> = std::env::args().filter_map(|argument| argument.parse().ok()).collect();
    let row_counts = if row_counts.is_empty() { vec![1000, 1_000_000] } else { row_counts };
    let titles: Vec<_> = row_counts.iter().map(|row_count| format!("{row_count} messages")).collect();
    println!("| Query | {} |\n| --- |{}", titles.join(" | "), " ---: |".repeat(row_counts.len()));
    for (name, sql) in QUERIES {
        let cells: Vec<_> = row_counts.iter().map(|&row_count| measure_first_result(sql, row_count)).collect();
        println!("| {name} | {} |", cells.join(" | "));
    }
}
