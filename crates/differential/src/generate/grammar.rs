//! Text from a context-free grammar.

use super::Random;

/// Each nonterminal, which the alternatives name in braces, with its alternatives.
pub type Grammar = [(&'static str, &'static [&'static str])];

/// Replaces each nonterminal of `template` by a random one of its alternatives, recursively.
pub fn expand_template(grammar: &Grammar, template: &str, random: &mut Random) -> String {
    let mut pieces = template.split('{');
    let mut text = pieces.next().unwrap_or_default().to_owned();
    for (name, rest) in pieces.filter_map(|piece| piece.split_once('}')) {
        let (_, alternatives) = grammar.iter().find(|(other, _)| *other == name).expect("the grammar has the name");
        let alternative = *random.choose_item(alternatives);
        text += &(expand_template(grammar, alternative, random) + rest);
    }
    text
}
