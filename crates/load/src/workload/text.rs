//! Text made of words with a Zipf distribution, so that it is neither random bytes nor trivially compressible.

use std::sync::LazyLock;

use rand::Rng;
use rand::rngs::SmallRng;

/// In descending frequency. The last ones need JSON escapes or several bytes per character.
const COMMON_WORDS: &str = "the to a is in and it of when on this that for not with we I after but be should can if from \
    page error user fix now still see test new build works update fails open issue change add only before again because \
    looks please review merge release button request response server client login export import search filter board \
    comment profile settings timeout crash slow missing wrong empty duplicate broken expected actual steps reproduce \
    version browser mobile desktop staging production deploy revert branch commit migration database query index cache \
    token session permission notification email upload download preview layout scroll keyboard shortcut dashboard report \
    customer invoice billing webhook retry latency memory regression flaky pipeline passed failed, done. thanks! why? \
    \"undefined\" C:\\temp naïve 登录 看板 🚀 \n-";
const STEMS: &str = "auth sync load save parse render fetch send read write scan sort group join link move copy drop lock \
    sign check match route queue batch stream page view edit list print trace patch mount bind pack hash map merge split \
    build test draft plan track count rank label tag flag mark pin mute watch share invite assign close reopen archive \
    restore resize select";
const SUFFIXES: &str = "ed ing er s able _id _count _at _url _error Handler Service Config Client Worker State Event Panel \
    Dialog Result Cache Token Limit Timeout () .ts .rs .json /v2 -api -job -test";
const PREFIXES: [&str; 4] = ["", "re", "un", "pre"];
const GIVEN_NAMES: &str =
    "Wei Fang Jun Min Lei Yan Hao Ana Omar Priya Sofia Liam Noah Zoë Yuki Ivan Amara Mateo Lena Tariq";
const FAMILY_NAMES: &str =
    "Wang Li Zhang Liu Chen Yang Zhao Smith García Kumar Müller Sato Okafor Rossi Novak Kim Silva";

struct Vocabulary {
    words: Vec<String>,
    /// 65,536 indexes of `words`, in which the word of rank `r` appears in proportion to `1 / (r + 3)`.
    word_indexes: Vec<u16>,
    given_names: Vec<&'static str>,
    family_names: Vec<&'static str>,
}

static VOCABULARY: LazyLock<Vocabulary> = LazyLock::new(|| {
    let mut words: Vec<String> = COMMON_WORDS.split(' ').map(String::from).collect();
    for prefix in PREFIXES {
        for suffix in SUFFIXES.split(' ') {
            words.extend(STEMS.split(' ').map(|stem| format!("{prefix}{stem}{suffix}")));
        }
    }
    let rank_ratio = (words.len() + 2) as f64 / 3.0;
    let get_rank = |sample: u16| (3.0 * rank_ratio.powf(f64::from(sample) / 65_536.0) - 3.0) as u16;
    Vocabulary {
        word_indexes: (0..=u16::MAX).map(get_rank).collect(),
        words,
        given_names: GIVEN_NAMES.split(' ').collect(),
        family_names: FAMILY_NAMES.split(' ').collect(),
    }
});

#[derive(Clone, Copy)]
pub enum TextKind {
    Title,
    Description,
    CommentBody,
    DisplayName,
    AvatarUrl,
}

/// Replaces the content of `text`. The lengths give about 300 bytes per issue, 200 per comment and 34 kB per tab.
pub fn generate_text(kind: TextKind, random: &mut SmallRng, text: &mut String) {
    let vocabulary = &*VOCABULARY;
    text.clear();
    let minimum_bytes = match kind {
        TextKind::Title => random.random_range(40..160),
        TextKind::Description => random.random_range(20..300),
        TextKind::CommentBody => random.random_range(10..320),
        TextKind::DisplayName => {
            text.push_str(vocabulary.given_names[random.random_range(..vocabulary.given_names.len())]);
            text.push(' ');
            return text.push_str(vocabulary.family_names[random.random_range(..vocabulary.family_names.len())]);
        }
        TextKind::AvatarUrl => {
            let [file, signature]: [u128; 2] = random.random();
            let url = format!(
                "https://cdn.example.com/avatars/{file:032x}.png?width=96&height=96&signature={signature:032x}"
            );
            return text.push_str(&url);
        }
    };
    while text.len() < minimum_bytes {
        let word_index = vocabulary.word_indexes[usize::from(random.random::<u16>())];
        text.push_str(&vocabulary.words[usize::from(word_index)]);
        text.push(' ');
    }
    text.pop();
}
