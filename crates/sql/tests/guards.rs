//! What looks like a guard either guards its query or is refused.

use livejoin_sql::{Application, ApplicationSource, CompileError};

const SCHEMA: &str = "CREATE TABLE members (user_id text PRIMARY KEY, is_admin boolean NOT NULL)";
const MEMBERS: &str = "FROM members WHERE user_id = :jwt_sub";

/// In `guard`, `$members` stands for the rows of the token's user.
fn compile_guarded(annotation: &str, guard: &str) -> Result<Application, CompileError> {
    let guard = guard.replace("$members", MEMBERS);
    let queries_sql = format!(
        "-- name: result\n{annotation}\nSELECT user_id FROM members;\n-- name: is_member\n{guard};\n-- name: other\nSELECT 1"
    );
    Application::compile(&ApplicationSource { schema_sql: SCHEMA.to_owned(), queries_sql, config_toml: None }, None)
}

/// Returns `None` if the application is refused.
fn has_guard(annotation: &str) -> Option<bool> {
    let application = compile_guarded(annotation, "SELECT 1 $members").ok()?;
    Some(application.get_query("result").unwrap().guard.is_some())
}

#[test]
fn apply_an_annotation_with_full_width_or_invisible_characters() {
    for annotation in [
        "-- allow\u{ff1a}is_member",
        "--\u{3000}ALLOW\u{a0}\u{ff1a}\u{3000}is_member\r",
        "-- \u{ff41}\u{ff4c}\u{ff4c}\u{ff4f}\u{ff57}: is_member",
        "-- \u{200b}\u{feff}allow\u{2060}: is_member\u{200e}",
    ] {
        assert_eq!(has_guard(annotation), Some(true), "{annotation}");
    }
    let application = compile_guarded("SELECT 1;\n-- name\u{ff1a}second", "SELECT 1 $members").unwrap();
    assert!(application.get_query("second").is_ok());
}

#[test]
fn refuse_a_comment_that_resembles_a_guard_annotation() {
    let annotations = [
        "/** allow: is_member */",
        "/*\n * The members.\n * allow: is_member\n */",
        "/* -- allow: is_membr */",
        "/* allow\u{ff1a}is_member */",
        "/* allow is_member */",
        "/* allow:\n   is_member */",
        "/*\r\n * allow:\r\n *   is_membr\r\n */",
        "/* requires\n is_member */",
        "-- allow is_member only",
        "-- allow other only",
        "-- requires: other (see above)",
        "-- requires is_member to read this",
        "-- allow = is_member",
        "-- allow=is_membr",
        "-- allow; is_member",
        "-- allow(is_member)",
        "-- allow -> is_member",
        "-- allow-is_member",
        "-- allow\u{2236} is_member",
        "-- allow \"is_member\" with :secret",
        "-- allow is_member -- members only",
        "-- @allow is_member",
        "-- # allow: is_member",
        "-- -- allow: is_member",
        "-- allow if is_member",
        "-- allow_if: is_member",
        "-- guard = is_member",
        "-- requires: is_member",
        "-- The members. allow: is_member",
        "SELECT 1; /** allow: is_member */\n-- name: second",
    ];
    assert_eq!(Vec::from_iter(annotations.into_iter().filter(|it| has_guard(it).is_some())), [""; 0]);
}

#[test]
fn refuse_a_malformed_annotation_whose_guard_starts_with_punctuation() {
    for comment in ["/* allow _member */", "-- requires: _member", "-- allow-_member"] {
        let queries = format!("SELECT 1;\n-- name: _member\nSELECT user_id {MEMBERS};\n-- name: second\n{comment}");
        assert_eq!(has_guard(&queries), None, "{comment}");
    }
}

#[test]
fn refuse_a_requirement_that_names_a_query_which_guards_no_other() {
    let has_guard_after = |comment: &str| {
        has_guard(&format!("SELECT 1;\n-- name: members\nSELECT user_id {MEMBERS};\n-- name: second\n{comment}"))
    };
    let comments = [
        "-- requires members, see above",
        "-- Requires members (see above)",
        "-- Guarded by members. See above.",
        "-- Requires members to return a row",
        "-- Access: members, see above",
        "-- Policy: members may read this",
        "-- allowed members, see above",
        "-- requires other, see above",
    ];
    assert_eq!(Vec::from_iter(comments.into_iter().filter(|it| has_guard_after(it).is_some())), [""; 0]);
    for comment in [
        "-- Access members, newest first",
        "-- access members, newest first",
        "-- Requires other tables",
        "-- Allows members to search",
    ] {
        assert_eq!(has_guard_after(comment), Some(false), "{comment}");
    }
}

#[test]
fn accept_prose_about_guards() {
    for comment in [
        "-- Allow every user to read this.",
        "-- Allow other users to read this.",
        "/* Policy: public. See is_member. */",
        "-- see: is_member",
        "-- Access other, newest first",
        "-- Access other (newest first)",
        "-- Access other with their authors",
        "-- Policy: other users may read this.",
    ] {
        assert_eq!(has_guard(comment), Some(false), "{comment}");
    }
    assert_eq!(has_guard("-- Guarded by is_member.\n-- allow: is_member"), Some(true));
}

#[test]
fn refuse_only_the_stored_query_with_a_malformed_annotation() {
    let stored = String::from_utf8(compile_guarded("-- note", "SELECT 1 $members").unwrap().encode()).unwrap();
    let application = Application::decode(stored.replace("-- note", "-- allow = is_member").as_bytes()).unwrap();
    assert_eq!(["result", "other"].map(|name| application.get_query(name).is_ok()), [false, true]);
}

#[test]
fn refuse_a_guard_whose_condition_removes_no_row() {
    let guards = [
        "SELECT EXISTS (SELECT $members) UNION SELECT EXISTS (SELECT $members AND is_admin)",
        "SELECT count(*) $members UNION ALL SELECT count(*) $members AND is_admin",
        "SELECT 1 $members UNION SELECT count(*) $members",
        "VALUES (EXISTS (SELECT $members))",
        "VALUES ((SELECT 1 $members)), (2)",
        "SELECT DISTINCT total FROM (SELECT count(*) AS total $members UNION ALL SELECT 1) s",
        "SELECT count(*) $members UNION ALL SELECT 1 ORDER BY 1 LIMIT 1",
        "SELECT count(*) $members OFFSET 0",
        "SELECT count(*) $members HAVING count(*) >= 0",
        "SELECT 1 WHERE (SELECT count(*) $members) IS NOT NULL",
        "SELECT 1 WHERE EXISTS (SELECT count(*) $members)",
        "SELECT 1 WHERE :jwt_is_admin OR EXISTS (SELECT count(*) $members)",
        "SELECT 1 WHERE EXISTS (SELECT count(*) $members UNION SELECT 1 $members)",
        "SELECT DISTINCT ON (total) total FROM (SELECT count(*) AS total $members UNION ALL SELECT 1) s",
        "SELECT m.user_id FROM (VALUES (1)) v LEFT JOIN members m ON m.user_id = :jwt_sub",
        "SELECT is_admin $members",
        "SELECT user_id = :jwt_sub FROM members",
        "SELECT true $members UNION SELECT EXISTS (SELECT $members) FROM members",
    ];
    let is_refused = |guard: &&str| {
        compile_guarded("-- allow: is_member", guard).is_err_and(|error| error.message.contains("condition in WHERE"))
    };
    assert_eq!(Vec::from_iter(guards.into_iter().filter(|guard| !is_refused(guard))), [""; 0]);
}

#[test]
fn accept_a_guard_whose_condition_removes_its_rows() {
    for guard in [
        "SELECT 1 $members UNION SELECT 1 WHERE :jwt_is_admin",
        "SELECT true $members UNION SELECT true WHERE :jwt_is_admin LIMIT 1",
        "SELECT true AS found FROM members m JOIN members n USING (is_admin) WHERE m.user_id = :jwt_sub",
        "SELECT is_admin $members AND is_admin",
        "SELECT is_admin $members AND is_admin = true",
        "SELECT * $members",
        "SELECT count(*) $members HAVING count(*) > 0",
        "SELECT count(*) > 0 $members HAVING count(*) > 0",
        "SELECT count(*) $members GROUP BY user_id",
        "SELECT 1 WHERE EXISTS (SELECT $members) OR EXISTS (SELECT $members AND is_admin)",
        "SELECT 1 WHERE NOT EXISTS (SELECT $members)",
        "SELECT 1 WHERE (SELECT count(*) $members GROUP BY is_admin) IS NOT NULL",
    ] {
        compile_guarded("-- allow: is_member", guard).unwrap_or_else(|error| panic!("{guard}: {error}"));
    }
}

#[test]
fn refuse_a_shared_condition_that_null_or_one_element_of_a_list_satisfies() {
    let compile_condition = |condition: &str| {
        let queries_sql = format!(
            "-- name: result\n-- allow: guard\nSELECT is_admin FROM members WHERE {condition};
             -- name: guard\nSELECT 1 WHERE EXISTS (SELECT {MEMBERS} AND ({condition}))"
        );
        Application::compile(&ApplicationSource { schema_sql: SCHEMA.to_owned(), queries_sql, config_toml: None }, None)
    };
    let cases = [
        ("coalesce(user_id = :value, true)", "is NULL"),
        ("(user_id = :value) IS NOT FALSE", "is NULL"),
        ("(user_id <> :value) IS NOT TRUE", "is NULL"),
        ("NOT coalesce(user_id <> :value, false)", "is NULL"),
        ("user_id = :value OR :value IS NOT DISTINCT FROM NULL", "is NULL"),
        ("CASE WHEN :value > '' THEN user_id = :value ELSE true END", "is NULL"),
        ("user_id = 'root' OR is_admin AND coalesce(user_id = :value, true)", "is NULL"),
        ("user_id = ANY(string_to_array(:value, ','))", "one element"),
        ("length(user_id) = ANY(string_to_array(:value, ',')::integer[])", "one element"),
        (":value::jsonb @> to_jsonb(user_id)", "one element"),
        ("to_jsonb(user_id) <@ :value", "one element"),
        (":value::jsonb ? user_id", "one element"),
    ];
    let is_refused =
        |(condition, cause): &(&str, &str)| compile_condition(condition).is_err_and(|it| it.message.contains(cause));
    assert_eq!(Vec::from_iter(cases.into_iter().filter(|case| !is_refused(case))), []);
    for condition in [
        "coalesce(user_id = :value, false)",
        "(user_id = :value) IS TRUE",
        "user_id IS NOT DISTINCT FROM :value",
        "user_id = :value AND user_id::integer > 0",
        "user_id IN (:value, 'root')",
        "user_id = :value OR is_admin = (SELECT is_admin FROM members)",
        "CASE WHEN user_id = :value THEN is_admin ELSE false END",
        "to_jsonb(user_id) @> :value",
        "user_id = ALL(string_to_array(:value, ','))",
    ] {
        compile_condition(condition).unwrap_or_else(|error| panic!("{condition}: {error}"));
    }
}

/// Returns the error message, if the application is refused.
fn find_guard_error(guard: &str, query: &str) -> Option<String> {
    let schema_sql = format!(
        "{SCHEMA}; CREATE TABLE issues (id int PRIMARY KEY, project_id int, origin_id int, path text, labels jsonb);
         CREATE TABLE projects (id int PRIMARY KEY, owner_id text, is_public boolean)"
    );
    let queries_sql = format!("-- name: result\n-- allow: guard\n{query};\n-- name: guard\n{guard}");
    let source = ApplicationSource { schema_sql, queries_sql, config_toml: None };
    Application::compile(&source, None).err().map(|error| error.message)
}

#[test]
fn accept_a_condition_that_null_satisfies_if_null_selects_no_additional_row() {
    let is_owner = "EXISTS (SELECT FROM projects WHERE id = :id AND owner_id = :jwt_sub)";
    let guard = format!("SELECT 1 WHERE :jwt_is_admin OR {is_owner}");
    let find_error = |query: &str| find_guard_error(&guard, &query.replace("$moved", "(origin_id = :id) IS NOT TRUE"));
    for query in [
        "SELECT id, NOT coalesce(origin_id = :id, false) AS is_moved FROM issues WHERE project_id = :id",
        "SELECT id FROM issues WHERE project_id = :id AND $moved",
        "SELECT id FROM issues WHERE (project_id = :id OR id = :id) AND $moved AND path::int > 0",
        "SELECT count(*) FILTER (WHERE $moved) FROM issues WHERE project_id = :id",
        "SELECT i.id FROM projects p LEFT JOIN issues i ON project_id = p.id AND $moved WHERE p.id = :id",
        "SELECT id FROM issues WHERE project_id = :id AND $moved UNION ALL SELECT 0",
        "SELECT id FROM issues WHERE project_id IN (SELECT id FROM projects WHERE id = :id) AND $moved",
        "SELECT id FROM issues WHERE EXISTS (SELECT FROM projects p WHERE p.id = :id AND owner_id < path) AND $moved",
        "SELECT id, $moved AS is_moved FROM issues WHERE project_id = :id OR path = 'public'",
    ] {
        assert_eq!(find_error(query), None, "{query}");
    }
    for query in [
        "SELECT id FROM issues WHERE project_id = :id OR $moved",
        "SELECT count(*) FILTER (WHERE $moved) FROM issues",
        "SELECT id FROM issues WHERE NOT EXISTS (SELECT WHERE :id::int IS NOT NULL AND project_id <> :id)",
        "SELECT i.id FROM issues i LEFT JOIN projects p ON p.id = :id WHERE $moved",
        "SELECT id FROM issues WHERE project_id = :id UNION ALL SELECT id FROM issues WHERE $moved",
        "SELECT id FROM issues WHERE NOT EXISTS (SELECT FROM projects WHERE id = :id) AND $moved",
        "SELECT id, total FROM issues, (SELECT count(*) AS total FROM projects WHERE id = :id) p WHERE $moved",
        "SELECT * FROM (SELECT id, $moved AS is_moved FROM issues ORDER BY 2, 1 LIMIT 9) i WHERE is_moved",
    ] {
        assert!(find_error(query).is_some_and(|message| message.contains("is NULL")), "{query}");
    }
    let strict_guard = format!("SELECT 1 FROM projects WHERE id = :id AND (is_public OR EXISTS (SELECT {MEMBERS}))");
    assert_eq!(find_guard_error(&strict_guard, "SELECT id FROM issues WHERE coalesce(project_id = :id, true)"), None);
}

#[test]
fn accept_a_guard_on_a_part_of_a_value_unless_the_query_reads_the_value_as_a_list() {
    let owns_path = "SELECT 1 WHERE (string_to_array(:value, '/'))[1] = :jwt_sub";
    let owns_filter = "SELECT 1 WHERE :value::jsonb @> jsonb_build_object('owner', :jwt_sub::text)";
    for (guard, condition, is_refused) in [
        (owns_path, "path = :value", false),
        (owns_path, "path = (string_to_array(:value, '/'))[1]", false),
        (owns_path, "path = :value AND id = cardinality(string_to_array(:value, '/'))", false),
        (owns_path, "path = ANY(string_to_array(:value, '/'))", true),
        (owns_filter, "labels @> :value", false),
        (owns_filter, "labels @> :value AND (:value ? 'archived' OR origin_id IS NULL)", false),
        (owns_filter, "labels <@ :value", true),
    ] {
        let error = find_guard_error(guard, &format!("SELECT id FROM issues WHERE {condition}"));
        assert_eq!(
            error.as_ref().map(|it| it.contains("one element")),
            is_refused.then_some(true),
            "{condition}: {error:?}"
        );
    }
}

#[test]
fn refuse_a_guard_whose_parameter_decides_only_the_selected_count() {
    let find_error = |guard: &str| {
        let join = "FROM members LEFT JOIN projects p ON p.id = :id AND owner_id = user_id WHERE user_id = :jwt_sub";
        find_guard_error(&guard.replace("$join", join), "SELECT id FROM issues WHERE project_id = :id")
    };
    for guard in [
        "SELECT count(p.id) $join GROUP BY user_id",
        "SELECT count(p.id) $join OR is_admin GROUP BY is_admin",
        "SELECT count(DISTINCT p.id) AS total $join GROUP BY is_admin LIMIT 1",
        "SELECT count(user_id) FROM projects p LEFT JOIN members ON user_id = :jwt_sub WHERE p.id = :id GROUP BY p.id",
        "SELECT (SELECT count(*) FROM projects WHERE id = :id AND owner_id = user_id) FROM members WHERE user_id = :jwt_sub",
    ] {
        assert!(find_error(guard).is_some_and(|message| message.contains("removes no row")), "{guard}");
    }
    for guard in [
        "SELECT count(p.id) $join GROUP BY user_id HAVING count(p.id) > 0",
        "SELECT count(p.id) $join GROUP BY user_id HAVING bool_or(is_public)",
        "SELECT count(p.id) $join AND (is_admin OR p.id IS NOT NULL) GROUP BY user_id",
        "SELECT count(p.id) $join AND is_public GROUP BY user_id",
        "SELECT count(i.id) FROM projects p LEFT JOIN issues i ON project_id = p.id
         WHERE p.id = :id AND owner_id = :jwt_sub GROUP BY p.id",
    ] {
        assert_eq!(find_error(guard), None, "{guard}");
    }
}

#[test]
fn refuse_a_requirement_that_starts_with_access_and_has_no_colon() {
    for comment in ["-- access members, see above", "-- Access members (defined above)"] {
        let annotation = format!("SELECT 1;\n-- name: members\nSELECT user_id {MEMBERS};\n-- name: second\n{comment}");
        assert_eq!(has_guard(&annotation), None, "{comment}");
    }
}

/// With the sentinel value, the owner of any project would read the issues of all.
#[test]
fn refuse_a_shared_condition_that_a_constant_disables() {
    for (condition, value) in [
        ("$key = CASE WHEN :id > 0 THEN :id ELSE $key END", "0"),
        ("(:id = 0 OR $key = :id)", "0"),
        ("($key = :id OR :id < -5)", "-6"),
        ("(:id IN (-1, -2) OR $key = :id)", "-1"),
        ("CASE :id::int WHEN 9 THEN true ELSE $key = :id END", "9"),
        ("NOT (:id <> 0 AND $key <> :id)", "0"),
        ("$key = coalesce(nullif(:id::int, 0), $key)", "0"),
        ("(:id = 'all' OR $key::text = :id)", "'all'"),
        ("$key::text LIKE :id", "'%'"),
        ("$key::text ILIKE :id || '%'", "''"),
    ] {
        let guard_rows = format!("FROM projects WHERE owner_id = :jwt_sub AND {}", condition.replace("$key", "id"));
        let rows = format!("FROM issues WHERE {}", condition.replace("$key", "project_id"));
        for (guard, query) in [
            (format!("SELECT 1 {guard_rows}"), format!("SELECT id {rows} ORDER BY path LIMIT 9")),
            (format!("SELECT id {guard_rows} LIMIT 1"), format!("SELECT lower(path) {rows}")),
        ] {
            let error = find_guard_error(&guard, &query).unwrap_or_default();
            assert!(error.contains(&format!("if it is {value}")) || error.contains("is NULL"), "{guard}: {error}");
        }
    }
}

#[test]
fn accept_a_constant_that_disables_a_condition_if_the_guard_covers_it() {
    let all_issues = "SELECT id FROM issues WHERE :id = 0 OR project_id = :id";
    let owns_any = "SELECT 1 FROM projects WHERE owner_id = :jwt_sub AND (:id = 0 OR id = :id)";
    for (guard, query) in [
        ("SELECT 1 FROM projects WHERE owner_id = :jwt_sub AND id = :id", all_issues),
        ("SELECT 1 FROM projects WHERE :id = 0 AND :jwt_is_admin OR id = :id AND owner_id = :jwt_sub", all_issues),
        (
            "SELECT 1 WHERE NOT EXISTS (SELECT FROM projects WHERE owner_id <> :jwt_sub AND (:id = 0 OR id = :id))",
            all_issues,
        ),
        (&format!("{owns_any} AND :id <> 0"), all_issues),
        (&format!("{owns_any} AND (:id <> 0 OR :jwt_is_admin)"), all_issues),
        (owns_any, "SELECT id FROM issues WHERE project_id = :id"),
        (owns_any, "SELECT count(*) FROM issues WHERE :id = 0 OR project_id = :id"),
        (&format!("SELECT 1 {MEMBERS} AND (:id = 0 OR is_admin)"), all_issues),
        (&format!("SELECT 1 {MEMBERS} AND (:id = 0 OR EXISTS (SELECT FROM projects WHERE id = :id))"), all_issues),
        (
            &format!("SELECT 1 {MEMBERS} AND (is_admin OR NOT :all)"),
            "SELECT id FROM issues WHERE :all OR path = :jwt_sub",
        ),
        (
            &format!("SELECT 1 {MEMBERS} AND (is_admin OR NOT :all)"),
            "SELECT id FROM issues WHERE :all OR path = 'public'",
        ),
        (
            &format!("SELECT 1 {MEMBERS} AND (:text = '' OR is_admin)"),
            "SELECT id FROM issues WHERE path ILIKE :text || '%'",
        ),
        (
            "SELECT 1 FROM issues WHERE project_id = :project AND path = :jwt_sub AND (:id = 0 OR origin_id = :id)",
            "SELECT id FROM issues WHERE project_id = :project AND (:id = 0 OR origin_id = :id)",
        ),
        (owns_any, "SELECT id FROM issues WHERE project_id = :id AND (:id = 0 OR origin_id = :id)"),
        (owns_any, "SELECT id FROM issues WHERE :id = 0 AND path = 'public' OR project_id = :id"),
        (owns_any, "SELECT id FROM projects WHERE owner_id = :jwt_sub AND (:id = 0 OR id = :id)"),
    ] {
        assert_eq!(find_guard_error(guard, query), None, "{guard}; {query}");
    }
}

#[test]
#[should_panic(expected = "N135: a guard is accepted although it only selects its condition")]
fn refuse_a_guard_that_selects_its_condition_beside_another_column() {
    let is_refused = compile_guarded("-- allow: is_member", "SELECT is_admin, user_id $members").is_err();
    assert!(is_refused, "N135: a guard is accepted although it only selects its condition");
}

#[test]
fn refuse_a_one_element_guard_however_the_query_reads_the_list() {
    let error = find_guard_error(
        "SELECT 1 FROM projects WHERE owner_id = :jwt_sub AND id::text = ANY(string_to_array(:ids, ','))",
        "SELECT id FROM issues WHERE project_id::text = ANY(('{' || :ids || '}')::text[])",
    );
    assert!(error.is_some());
}

#[test]
fn refuse_a_comment_that_ends_with_a_guard_after_any_key() {
    let annotations = [
        "-- allowIf: is_member",
        "-- allow_query: is_member",
        "-- allow query: is_member",
        "-- allowed for: is_member",
        "-- guard_query = is_member with :secret",
        "-- only: is_member.",
        "-- only if is_member",
        "-- Visible only when is_member.",
        "-- protected by is_member",
        "-- restricted to is_member",
        "-- acl: is_member (members only)",
        "-- allowIf: is_member -- members only",
        "-- restrict: is_member, see above",
        "-- Not public, so requires: is_member",
        "-- Not allowed without is_member",
        "-- \u{5141}\u{8bb8}\u{ff1a}is_member",
        "-- Board rows. allow is_member",
        "/* Board rows.\n * Allowed for users who pass `is_member`\n */",
    ];
    assert_eq!(Vec::from_iter(annotations.into_iter().filter(|it| has_guard(it).is_some())), [""; 0]);
    for comment in [
        "-- See also: is_member",
        "-- Reads the table of is_member",
        "-- -- name: is_member",
        "-- then: other",
        "-- Public: does not require is_member.",
        "-- Doesn't require is_member",
    ] {
        assert_eq!(has_guard(comment), Some(false), "{comment}");
    }
}

#[test]
fn refuse_a_guard_whose_parameter_or_claim_removes_no_row() {
    let find_error = |guard: &str| {
        let guard = guard.replace("$owned", "FROM projects WHERE id = :id AND owner_id = user_id");
        find_guard_error(&guard.replace("$members", MEMBERS), "SELECT id FROM issues WHERE project_id = :id")
    };
    for guard in [
        "SELECT count(*) FILTER (WHERE owner_id = :jwt_sub) FROM projects WHERE id = :id GROUP BY id",
        "SELECT max(CASE WHEN owner_id = :jwt_sub THEN 1 END) FROM projects WHERE id = :id GROUP BY is_public",
        "SELECT (SELECT owner_id $owned) $members",
        "SELECT CASE WHEN EXISTS (SELECT $owned) THEN 1 ELSE 0 END $members",
        "SELECT user_id, EXISTS (SELECT $owned) $members LIMIT 1",
        "SELECT 1 FROM members LEFT JOIN projects p ON p.id = :id AND owner_id = user_id WHERE user_id = :jwt_sub",
        "SELECT DISTINCT 1 FROM projects p LEFT JOIN members ON user_id = :jwt_sub WHERE p.id = :id",
        "SELECT id, owner_id = :jwt_sub FROM projects WHERE id = :id",
        "SELECT :jwt_sub AS sub, owner_id = :jwt_sub FROM projects WHERE id = :id",
        "SELECT :jwt_sub AS sub, is_admin FROM projects p LEFT JOIN members ON user_id = :jwt_sub WHERE p.id = :id",
        "SELECT id FROM projects WHERE id = :id ORDER BY owner_id = :jwt_sub DESC LIMIT 1",
    ] {
        assert!(find_error(guard).is_some_and(|message| message.contains("removes no row")), "{guard}");
    }
    for guard in [
        "SELECT 1 FROM projects WHERE id = :id GROUP BY id HAVING count(*) FILTER (WHERE owner_id = :jwt_sub) > 0",
        "SELECT 1 $members AND (is_admin OR EXISTS (SELECT $owned))",
        "SELECT 1 $members AND NOT EXISTS (SELECT $owned)",
        "SELECT 1 $members AND (SELECT count(*) $owned) > 0",
        "SELECT 1 $members AND (SELECT is_public $owned)",
        "SELECT 1 $members AND is_admin UNION SELECT 1 FROM projects WHERE id = :id AND is_public",
        "SELECT 1 FROM members LEFT JOIN projects p ON p.id = :id WHERE user_id = :jwt_sub AND p.id IS NULL",
        "SELECT 1 FROM (SELECT owner_id = :jwt_sub AS is_owner FROM projects WHERE id = :id UNION SELECT false) s
         WHERE is_owner",
        "SELECT 1 FROM (SELECT * FROM projects ORDER BY id = :id DESC LIMIT 1) p WHERE owner_id = :jwt_sub",
        "SELECT 1 FROM members LEFT JOIN issues ON project_id = :id WHERE user_id = :jwt_sub OFFSET 1",
        "SELECT 1 FROM members LEFT JOIN issues ON project_id = :id WHERE user_id = :jwt_sub HAVING count(*) > 1",
        "SELECT :id::int AS project_id $members AND is_admin",
    ] {
        assert_eq!(find_error(guard), None, "{guard}");
    }
}

/// The first release took these for prose, so they can be in a stored application.
#[test]
fn take_a_full_width_name_line_without_its_own_statement_for_prose() {
    for comment in ["-- name\u{ff1a}second", "-- name\u{ff1a}result", "-- \u{ff2e}\u{ff41}\u{ff4d}\u{ff45}: two words"]
    {
        let annotation = format!("SELECT 1;\n{comment}\n-- name: second");
        let application = compile_guarded(&annotation, "SELECT 1 $members").expect(comment);
        assert_eq!(application.list_queries().len(), 4, "{comment}");
    }
}

#[test]
fn refuse_a_guard_without_a_table_that_null_satisfies() {
    for condition in ["coalesce(:id::int = :jwt_id::int, true)", "(:id::int = :jwt_id::int) IS NOT FALSE"] {
        let query = "SELECT id FROM issues WHERE :id::int IS NULL OR project_id = :id";
        let error = find_guard_error(&format!("SELECT 1 WHERE {condition}"), query);
        assert!(error.as_ref().is_some_and(|error| error.contains("is NULL")), "{condition}: {error:?}");
    }
}
