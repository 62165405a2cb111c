//! The effect of one more element of an array parameter, and how connectives combine such effects.

/// The effect on a set of rows, a number, an array, or a boolean, for which true is the greater.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Effect {
    pub can_increase: bool,
    pub can_decrease: bool,
    /// It depends on the values of the elements, and not only on their number. A direction implies this.
    pub reads_elements: bool,
    /// It may read only some elements, as a subscript does.
    pub is_partial: bool,
    /// A claim or a `LIMIT` may have removed all rows of an element.
    pub is_incomplete: bool,
    pub dependence: Dependence,
    pub kind: ValueKind,
}

/// How a value depends on the array. An expression has the greatest dependence of its operands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Dependence {
    Independent,
    /// It is known to ignore some elements, and does not read the array's length.
    Subset,
    /// It may test every element, or bound their number.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ValueKind {
    Other,
    /// The parameter with all its elements.
    Array,
    /// The same, with further elements.
    Concatenation,
    /// It aggregates rows that the array selects.
    Aggregate,
    /// `bool_and` of rows that may omit an element.
    IncompleteBoolAnd,
    /// A column of an outer join whose rows the array selects. The effect is that on those rows.
    OuterColumn,
}

impl Default for Effect {
    fn default() -> Self {
        Self::NONE
    }
}

impl Effect {
    pub const NONE: Self = Self {
        can_increase: false,
        can_decrease: false,
        reads_elements: false,
        is_partial: false,
        is_incomplete: false,
        dependence: Dependence::Independent,
        kind: ValueKind::Other,
    };
    pub const LENGTH: Self = Self { dependence: Dependence::Unknown, ..Self::NONE };
    pub const INCREASE: Self = Self { can_increase: true, reads_elements: true, ..Self::LENGTH };
    pub const DECREASE: Self = Self { can_decrease: true, reads_elements: true, ..Self::LENGTH };
    pub const PARTIAL: Self = Self { is_partial: true, reads_elements: true, ..Self::LENGTH };

    pub fn reverse_direction(self) -> Self {
        Self { can_increase: self.can_decrease, can_decrease: self.can_increase, ..self }
    }

    pub fn remove_kind(self) -> Self {
        Self { kind: ValueKind::Other, ..self }
    }

    /// Returns whether the value aggregates the rows of every element, and so can replace the array's length.
    pub fn is_total_aggregate(self) -> bool {
        self.kind == ValueKind::Aggregate && !self.is_incomplete && !self.is_partial
    }

    /// A partial conjunct can reject the rows of the additional element, so nothing increases.
    pub fn merge_conjuncts(effects: impl IntoIterator<Item = Self>) -> Self {
        let merged = Self::merge_flags(effects);
        if merged.is_partial { merged.remove_increase() } else { merged }
    }

    /// Returns the effect on a subset of the rows, which may omit those of the additional element.
    pub fn remove_increase(self) -> Self {
        let dependence = if self.can_increase { Dependence::Subset } else { self.dependence };
        Self { can_increase: false, dependence, ..self }
    }

    /// Returns whether the condition is known to stay true with more elements. An unrecognized one may test them all.
    fn is_satisfied_by_subset(self) -> bool {
        let is_increasing = self.can_increase && self.kind != ValueKind::OuterColumn;
        let reads_subset = self.dependence == Dependence::Subset || self.kind == ValueKind::IncompleteBoolAnd;
        !self.can_decrease && (is_increasing || reads_subset)
    }

    /// An alternative that reads elements and stays true with more of them makes the others irrelevant.
    pub fn merge_alternatives(effects: Vec<Self>) -> Self {
        let is_one_sufficient = effects.iter().any(|effect| effect.is_satisfied_by_subset());
        let merged = Self::merge_flags(effects);
        Self {
            can_decrease: merged.can_decrease && !is_one_sufficient,
            is_partial: merged.is_partial && !merged.can_increase,
            ..merged
        }
    }

    /// Returns the effect on the result of an unrecognized function.
    pub fn merge_arguments(effects: impl IntoIterator<Item = Self>) -> Self {
        let merged = Self::merge_flags(effects.into_iter().map(|effect| match effect.kind {
            ValueKind::Array | ValueKind::Concatenation => Self::PARTIAL,
            _ => effect,
        }));
        Self { can_increase: false, can_decrease: false, is_incomplete: false, ..merged }
    }

    fn merge_flags(effects: impl IntoIterator<Item = Self>) -> Self {
        effects.into_iter().fold(Self::NONE, |left, right| Self {
            can_increase: left.can_increase || right.can_increase,
            can_decrease: left.can_decrease || right.can_decrease,
            reads_elements: left.reads_elements || right.reads_elements,
            is_partial: left.is_partial || right.is_partial,
            is_incomplete: left.is_incomplete || right.is_incomplete,
            dependence: left.dependence.max(right.dependence),
            kind: ValueKind::Other,
        })
    }
}
