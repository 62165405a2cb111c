//! The fields and precision of an `interval` column, which PostgreSQL applies to a generated value.

use livejoin_data::Interval;

use crate::catalog::CatalogType;

const PRECISION_MAX: u32 = 6;

#[derive(Clone, Copy, Debug)]
pub(crate) enum IntervalModifier {
    /// Keeps a multiple of this many months, and nothing else.
    TruncateMonths(i32),
    /// Keeps months and days.
    RemoveTime,
    /// Keeps a multiple of this many microseconds.
    TruncateTime(i64),
    /// Rounds half away from zero to a multiple of this many microseconds.
    RoundTime(i64),
}

impl IntervalModifier {
    /// Parses a name such as `interval day to second(2)`. Returns `None` for a type that changes no interval.
    pub fn parse_type(data_type: &CatalogType) -> Option<Self> {
        let modifier = data_type.name.strip_prefix("interval").filter(|_| data_type.labels.is_none())?;
        if let Some((_, precision)) = modifier.split_once('(') {
            let digit_count = PRECISION_MAX.checked_sub(precision.strip_suffix(')')?.parse().ok()?)?;
            return Some(Self::RoundTime(10_i64.pow(digit_count)));
        }
        match modifier.rsplit_once(' ')?.1 {
            "year" => Some(Self::TruncateMonths(12)),
            "month" => Some(Self::TruncateMonths(1)),
            "day" => Some(Self::RemoveTime),
            "hour" => Some(Self::TruncateTime(3_600_000_000)),
            "minute" => Some(Self::TruncateTime(60_000_000)),
            _ => None,
        }
    }

    /// Returns `None` on overflow.
    pub fn adjust_interval(self, interval: Interval) -> Option<Interval> {
        let Interval { months, microseconds, .. } = interval;
        Some(match self {
            Self::TruncateMonths(unit) => Interval { months: months / unit * unit, days: 0, microseconds: 0 },
            Self::RemoveTime => Interval { microseconds: 0, ..interval },
            Self::TruncateTime(unit) => Interval { microseconds: microseconds / unit * unit, ..interval },
            Self::RoundTime(unit) => {
                let shifted = microseconds.checked_add(microseconds.signum() * (unit / 2))?;
                Interval { microseconds: shifted / unit * unit, ..interval }
            }
        })
    }
}
