//! What looks like a guard either guards its query or is refused.

use livejoin_data::{Row, Schema};
use livejoin_sql::{Application, ApplicationSource, CompileError, ParameterError};
use serde_json::{Value, json};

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
        "SELECT is_admin, user_id $members",
        "SELECT * $members",
        "SELECT 1 AS found, :jwt_role = 'admin' AS is_admin $members",
        "SELECT 'a' $members UNION ALL SELECT user_id $members",
        "SELECT 1 $members HAVING count(*) >= 0",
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
        "SELECT 1 $members HAVING count(*) > 0",
        "SELECT 1 $members GROUP BY user_id",
        "SELECT 1 WHERE EXISTS (SELECT $members) OR EXISTS (SELECT $members AND is_admin)",
        "SELECT 1 WHERE NOT EXISTS (SELECT $members)",
        "SELECT 1 WHERE (SELECT count(*) $members GROUP BY is_admin) IS NOT NULL",
    ] {
        compile_guarded("-- allow: is_member", guard).unwrap_or_else(|error| panic!("{guard}: {error}"));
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
fn refuse_a_requirement_that_starts_with_access_and_has_no_colon() {
    for comment in ["-- access members, see above", "-- Access members (defined above)"] {
        let annotation = format!("SELECT 1;\n-- name: members\nSELECT user_id {MEMBERS};\n-- name: second\n{comment}");
        assert_eq!(has_guard(&annotation), None, "{comment}");
    }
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
        assert!(find_error(guard).is_some_and(|message| message.contains("condition in WHERE")), "{guard}");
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

/// `$own` stands for the issues of project `:id`, which the guard tests.
fn find_key_error(query: &str) -> Option<String> {
    let guard = "SELECT 1 FROM projects WHERE owner_id = :jwt_sub AND (:id = 0 OR id = :id)";
    find_guard_error(guard, &query.replace("$own", "FROM issues WHERE project_id = :id"))
}

#[test]
fn refuse_a_guarded_parameter_that_is_not_a_key() {
    for query in [
        "SELECT id $own OR :id = 0",
        "SELECT id $own OR :id IS NULL",
        "SELECT id $own OR :all",
        "SELECT id FROM issues WHERE coalesce(project_id = :id, true)",
        "SELECT id FROM issues WHERE (project_id = :id) IS NOT FALSE",
        "SELECT id FROM issues WHERE project_id = coalesce(nullif(:id::int, 0), project_id)",
        "SELECT id FROM issues WHERE NOT project_id = :id",
        "SELECT id FROM issues WHERE project_id >= :id",
        "SELECT id FROM issues WHERE project_id = :id + 1",
        "SELECT id FROM issues WHERE project_id IN (:id, :other)",
        "SELECT id FROM (SELECT id, project_id + :shift AS shifted FROM issues) s WHERE shifted = :id",
        "SELECT id FROM issues, (VALUES (0), (1)) v (number) WHERE number = :id",
        "SELECT id, project_id = :id AS is_own FROM issues",
        "SELECT id FROM issues ORDER BY project_id = :id",
        "SELECT max(path), count(*) FILTER (WHERE project_id = :id) FROM issues",
        "SELECT i.id FROM issues i LEFT JOIN projects p ON p.id = project_id AND p.id = :id",
        "SELECT i.id FROM projects p RIGHT JOIN issues i ON project_id = :id",
        "SELECT i.id FROM issues i, projects p WHERE p.id = :id AND (:id = 0 OR project_id = :id)",
        "SELECT id FROM issues WHERE id NOT IN (SELECT id $own)",
        "SELECT id FROM projects p WHERE NOT EXISTS (SELECT $own AND project_id = p.id)",
        "SELECT id FROM projects p WHERE EXISTS (SELECT $own AND project_id = p.id HAVING count(*) = 0)",
        "SELECT (SELECT count(*) $own), (SELECT max(path) FROM issues)",
        "SELECT id $own UNION ALL SELECT id FROM issues WHERE :id = 0",
    ] {
        let error = find_key_error(query);
        assert!(error.as_ref().is_some_and(|message| message.contains("only as a key")), "{query}: {error:?}");
    }
    for (guard_condition, condition) in [
        ("id = ANY(:key)", "project_id = ALL(:key)"),
        ("id = ANY(:key)", "project_id = ANY(:key) OR cardinality(:key) = 0"),
        ("id = ANY(:key)", "project_id = ANY(:key::int[] || :other::int[])"),
        ("id::text LIKE :key", "path LIKE :key"),
    ] {
        let guard = format!("SELECT 1 FROM projects WHERE owner_id = :jwt_sub AND {guard_condition}");
        let error = find_guard_error(&guard, &format!("SELECT id FROM issues WHERE {condition}"));
        assert!(error.as_ref().is_some_and(|message| message.contains("only as a key")), "{condition}: {error:?}");
    }
}

#[test]
fn accept_a_guarded_parameter_that_is_a_key() {
    for query in [
        "SELECT id FROM issues WHERE :id = project_id AND (:path::text IS NULL OR path = :path)",
        "SELECT id $own OR origin_id = :id AND path <> ''",
        "SELECT id, origin_id = :id AS is_original, :id AS project $own AND id <> :id",
        "SELECT count(*) FILTER (WHERE origin_id <> :id) $own",
        "SELECT (SELECT count(*) $own), (SELECT owner_id FROM projects WHERE id = :id)",
        "SELECT i.id FROM projects p JOIN issues i ON project_id = p.id AND p.id = :id",
        "SELECT i.id FROM projects p LEFT JOIN issues i ON project_id = :id WHERE p.id = :id",
        "SELECT id FROM projects WHERE id IN (SELECT origin_id $own)",
        "SELECT id $own UNION SELECT id FROM projects WHERE id = :id UNION SELECT 0",
        "SELECT id FROM (SELECT id FROM projects UNION ALL SELECT project_id FROM issues) s WHERE id = :id",
        "SELECT * FROM (SELECT project_id, count(*) FROM issues GROUP BY 1) s WHERE project_id = :id",
        "WITH page AS (SELECT * $own ORDER BY id LIMIT 5) SELECT id, rank() OVER (ORDER BY path) FROM page",
    ] {
        assert_eq!(find_key_error(query), None, "{query}");
    }
    let guard = "SELECT 1 FROM projects WHERE owner_id = :jwt_sub AND id = ANY(:ids)";
    for clauses in ["id = ANY(:ids) ORDER BY array_position(:ids, id)", "id::bigint = ANY(:ids::int[])"] {
        assert_eq!(find_guard_error(guard, &format!("SELECT id FROM projects WHERE {clauses}")), None, "{clauses}");
    }
}

#[test]
fn refuse_a_table_that_is_not_joined_to_the_guarded_rows() {
    let queries = [
        "SELECT path FROM projects p, issues i WHERE p.id = :id",
        "SELECT path FROM projects p JOIN issues i ON i.id = :issue WHERE p.id = :id",
        "SELECT path FROM projects p JOIN issues i ON project_id = project_id WHERE p.id = :id",
        "SELECT path FROM projects p JOIN issues i ON project_id = p.id OR :all WHERE p.id = :id",
        "SELECT path FROM projects p JOIN issues i ON project_id = p.id OR is_public AND :all WHERE p.id = :id",
        "SELECT path FROM projects p JOIN issues i ON project_id = coalesce(:other, p.id) WHERE p.id = :id",
        "SELECT path FROM projects p, (SELECT :shift::int) v (n), issues i WHERE p.id = :id AND project_id = p.id + n",
        "SELECT path FROM projects p LEFT JOIN issues i ON project_id = :other WHERE p.id = :id",
        "SELECT path FROM projects p LEFT JOIN issues i ON origin_id NOT IN (SELECT :other::int) WHERE p.id = :id",
        "SELECT (SELECT path FROM issues i WHERE id = :issue) FROM projects WHERE id = :id",
        "SELECT path FROM projects p JOIN issues i ON project_id = p.id
         OR i.id IN (SELECT id FROM projects WHERE owner_id = :owner) WHERE p.id = :id",
        "SELECT path FROM issues i JOIN projects q ON q.owner_id = :owner
         JOIN projects p ON project_id = p.id OR origin_id = q.id WHERE p.id = :id",
        "SELECT path FROM projects p LEFT JOIN members ON user_id = owner_id AND user_id = :user
         JOIN issues i ON project_id = p.id OR user_id IS NULL WHERE p.id = :id",
        "SELECT path FROM projects p JOIN issues i ON project_id = p.id
         OR path::timestamptz > now() - :age::interval WHERE p.id = :id",
        "SELECT :guess < ANY (SELECT path FROM issues i WHERE id = :issue) FROM projects WHERE id = :id",
        "SELECT max(path) FROM issues i, projects p WHERE p.id = :id GROUP BY p.id HAVING min(project_id) = p.id",
        "SELECT path FROM projects p JOIN issues i ON i.id = :issue AND (project_id = p.id OR is_public) WHERE p.id = :id",
        "SELECT title FROM projects, (SELECT (SELECT path FROM issues i WHERE id = :issue)) s (title)
         WHERE id = :id AND (is_public OR owner_id = title)",
        "SELECT owner_id || path AS text FROM projects p, issues i WHERE p.id = :id",
        "SELECT path FROM issues i WHERE EXISTS (SELECT FROM projects WHERE id = :id)",
        "SELECT path FROM projects p, issues i LEFT JOIN members ON project_id = :id WHERE p.id = :id",
        "SELECT path FROM projects p, issues i WHERE p.id = :id AND NOT EXISTS (SELECT $own AND id = i.id)",
        "SELECT id, path $own UNION ALL SELECT p.id, path FROM projects p, issues i WHERE p.id = :id",
        "SELECT * FROM (SELECT project_id, lag(path) OVER (ORDER BY id) FROM issues i) s WHERE project_id = :id",
        "WITH RECURSIVE tree AS (SELECT id $own UNION SELECT i.id FROM tree, issues i WHERE i.id = :issue)
         SELECT id FROM tree",
    ];
    let is_refused = |query: &&str| find_key_error(query).is_some_and(|it| it.contains("does not join \"i\""));
    assert_eq!(Vec::from_iter(queries.into_iter().filter(|query| !is_refused(query))), [""; 0]);
}

#[test]
fn refuse_a_table_that_is_joined_only_by_an_exclusion() {
    let conditions = [
        "project_id <> p.id",
        "p.id != project_id + 0",
        "NOT project_id = p.id",
        "project_id IS DISTINCT FROM p.id",
        "project_id NOT IN (p.id, 0)",
        "project_id <> ALL (ARRAY[p.id])",
        "NOT project_id = ANY (ARRAY[p.id])",
        "path <> :jwt_sub",
        "project_id <> p.id AND origin_id <> p.id",
    ];
    let is_refused = |condition: &&str| {
        let query = format!("SELECT path FROM projects p JOIN issues i ON {condition} WHERE p.id = :id");
        find_key_error(&query).is_some_and(|it| it.contains("does not join \"i\""))
    };
    assert_eq!(Vec::from_iter(conditions.into_iter().filter(|condition| !is_refused(condition))), [""; 0]);
}

#[test]
fn accept_a_table_that_is_joined_to_the_guarded_rows_or_to_a_claim() {
    let queries = [
        "SELECT path FROM projects p JOIN issues i ON origin_id <> p.id AND project_id = p.id WHERE p.id = :id",
        "SELECT path $own AND origin_id <> (SELECT id FROM projects WHERE is_public LIMIT 1)",
        "SELECT path $own AND origin_id <> (SELECT max(id) FROM projects)",
        "SELECT path $own AND origin_id <> ALL (SELECT id FROM projects)",
        "SELECT path $own AND origin_id = ALL (SELECT id FROM projects)",
        "SELECT path FROM projects p, issues i WHERE p.id = :id AND project_id = p.id AND i.id = :issue",
        "SELECT path FROM projects p JOIN issues i ON path LIKE owner_id || '%' WHERE p.id = :id",
        "SELECT path FROM projects p JOIN issues i ON project_id = p.id OR project_id IS NULL WHERE p.id = :id",
        "SELECT path FROM projects p JOIN issues ON project_id = p.id OR origin_id = p.id AND :moved WHERE p.id = :id",
        "SELECT path FROM projects p JOIN issues i ON project_id = p.id
         OR EXISTS (SELECT FROM issues WHERE origin_id = i.id AND project_id = p.id AND path = :path) WHERE p.id = :id",
        "SELECT path FROM projects p JOIN issues i ON project_id = p.id
         OR EXISTS (SELECT FROM members WHERE user_id = path AND is_admin) WHERE p.id = :id AND i.id > :after",
        "SELECT path FROM projects p LEFT JOIN issues ON project_id = p.id AND path = :path
         LEFT JOIN members ON user_id = coalesce(path, owner_id) OR is_admin WHERE p.id = :id",
        "SELECT path $own AND (path, id) > ((SELECT path FROM issues WHERE id = :last), (SELECT id FROM issues WHERE id = :last))",
        "SELECT path $own AND origin_id = :other OR origin_id = :id AND project_id = :other",
        "SELECT path FROM issues LEFT JOIN projects p ON p.id = project_id WHERE p.id = :id",
        "SELECT c.path FROM issues c LEFT JOIN issues i ON i.id = c.origin_id
         LEFT JOIN projects p ON p.id = i.project_id WHERE p.id = :id",
        "SELECT path FROM issues c WHERE (SELECT project_id FROM issues WHERE id = c.origin_id) = :id",
        "SELECT path, (SELECT is_admin FROM members WHERE user_id = :jwt_sub) $own",
        "SELECT path $own AND origin_id NOT IN (SELECT origin_id FROM issues WHERE path = :path)",
        "SELECT path $own AND (:all OR origin_id IN (SELECT origin_id FROM issues WHERE path = :path))",
        "SELECT path $own AND id >= ALL (SELECT origin_id FROM issues)",
        "SELECT count(*) FILTER (WHERE origin_id IN (SELECT origin_id FROM issues WHERE path = :path)) $own",
        "SELECT path $own AND origin_id = (SELECT id FROM projects WHERE owner_id = :owner)",
        "SELECT path $own AND (:all OR origin_id = (SELECT id FROM projects WHERE owner_id = :jwt_sub))",
        "SELECT total FROM projects p LEFT JOIN (SELECT project_id, count(*) AS total FROM issues GROUP BY 1) s
         ON project_id = p.id WHERE p.id = :id",
        "SELECT i.path FROM projects p JOIN issues i ON i.id = (SELECT max(id) FROM issues WHERE project_id = p.id)
         WHERE p.id = :id",
        "SELECT path FROM projects p, LATERAL (SELECT path FROM issues WHERE project_id = p.id ORDER BY id LIMIT :size) s
         WHERE p.id = :id",
        "SELECT owner_id FROM (SELECT origin_id $own UNION SELECT 0) s JOIN projects p ON p.id = origin_id
         WHERE EXISTS (SELECT $own)",
        "SELECT lag(path) OVER (ORDER BY id) $own",
        "SELECT * FROM (SELECT project_id, lag(path) OVER (PARTITION BY project_id ORDER BY id) FROM issues) s
         WHERE project_id = :id",
        "SELECT * FROM (SELECT project_id, rank() OVER (ORDER BY id) FROM issues) s WHERE project_id = :id",
        "WITH RECURSIVE tree AS (SELECT id $own UNION SELECT i.id FROM tree JOIN issues i ON origin_id = tree.id)
         SELECT path FROM tree JOIN issues USING (id)",
    ];
    assert_eq!(Vec::from_iter(queries.into_iter().filter_map(|query| Some((query, find_key_error(query)?)))), []);
}

#[test]
fn refuse_a_guard_that_compares_its_key_in_another_form() {
    for (guard_condition, condition, is_refused) in [
        ("lower(owner_id) = lower(:key)", "path = :key", true),
        ("lower(owner_id) = :key", "path = :key", true),
        ("owner_id = :key", "lower(path) = :key", true),
        ("owner_id ILIKE :key", "path = :key", true),
        ("id = :key::text::int", "path = :key", true),
        ("id = :key::numeric::int", "project_id::numeric = :key", true),
        ("owner_id = :key::text::varchar(3)", "path = :key", true),
        ("owner_id IN (SELECT btrim(:key))", "path = :key", true),
        ("owner_id IN (SELECT * FROM unnest(string_to_array(:key, ',')))", "path = :key", true),
        ("NULLIF(lower(owner_id), lower(:key)) IS NULL", "path = :key", true),
        ("starts_with(owner_id, :key)", "path = :key", true),
        ("owner_id = (SELECT first_value(lower(:key)) OVER ())", "path = :key", true),
        ("split_part(:key, '/', 1) = owner_id", "path = :key", false),
        ("lower(owner_id) = :key", "lower(path) = :key", false),
        ("id::text = :key", "labels ->> 'project' = :key", false),
        ("id = :key", "(labels ->> 'project')::int = :key", false),
        ("owner_id = 'project:' || :key::int", "project_id = :key", false),
        (":key LIKE owner_id || '%' AND length(:key) < 9", "path = :key", false),
        ("id = (:key::int[])[1]", "project_id = ANY(:key)", false),
        ("id = ANY(:key) HAVING count(*) = cardinality(:key)", "project_id = ANY(:key)", false),
    ] {
        let guard = format!("SELECT 1 FROM projects WHERE owner_id <> :jwt_sub AND {guard_condition}");
        let error = find_guard_error(&guard, &format!("SELECT id FROM issues WHERE {condition}"));
        let is_expected = error.as_ref().map(|message| message.contains("do not compare \"key\" alike"));
        assert_eq!(is_expected, is_refused.then_some(true), "{guard_condition}: {error:?}");
    }
}

#[test]
fn refuse_a_guard_that_can_hold_without_testing_a_key() {
    const TWO_TABLES: &str =
        "SELECT a.id, b.id AS other FROM issues a, issues b WHERE a.project_id = :a AND b.project_id = :b";
    const ONE_TABLE: &str = "SELECT id FROM issues WHERE project_id = :a AND id = :b";
    const ONE_KEY: &str = "SELECT id FROM issues WHERE project_id = :a";
    const OWNS: &str = "EXISTS (SELECT FROM projects WHERE owner_id = :jwt_sub AND id = ";
    for (condition, query, is_refused) in [
        ("$ANY(ARRAY[:a::int, :b::int]))", TWO_TABLES, true),
        ("$COALESCE(:a::int, :b::int))", TWO_TABLES, true),
        ("$:a::int * 1000 + :b::int)", ONE_TABLE, true),
        ("$:a) OR $:b)", TWO_TABLES, true),
        ("$:a) OR $:a) AND $:b)", TWO_TABLES, true),
        ("CASE WHEN $:a) THEN true ELSE $:b) END", TWO_TABLES, true),
        ("EXISTS (SELECT FROM projects WHERE owner_id = :jwt_sub AND id IN (:a, :b))", TWO_TABLES, true),
        (
            "EXISTS (SELECT FROM projects WHERE id = :a AND owner_id = :jwt_sub UNION ALL SELECT FROM projects WHERE id = :b)",
            TWO_TABLES,
            true,
        ),
        ("$ANY(ARRAY[:a::int, :b::int])) AND :a <> :b", TWO_TABLES, true),
        ("$:a) AND :b::int IS NOT NULL", TWO_TABLES, true),
        ("NOT (NOT $:a) AND NOT $:b))", TWO_TABLES, true),
        ("ARRAY[:a::int, :b::int] && :jwt_projects::int[]", TWO_TABLES, true),
        ("ARRAY[:a::int, :b::int] <@ :jwt_projects::int[]", TWO_TABLES, false),
        ("($:a) OR :a IS NULL OR :a = 0) AND $:b) AND :a <> :b", TWO_TABLES, false),
        ("CASE WHEN $:a) THEN true ELSE $:b) END", ONE_TABLE, false),
        ("$COALESCE(:a::int, :b::int))", ONE_TABLE, false),
        ("$ANY(ARRAY[:a::int, :b::int]))", ONE_TABLE, false),
        ("(:a < 10 OR $:a)) AND $:b)", TWO_TABLES, false),
        ("$:a) AND $:b)", TWO_TABLES, false),
        ("$:a) AND $:b) OR :jwt_is_admin", TWO_TABLES, false),
        ("$:a) OR EXISTS (SELECT FROM issues WHERE id = :b AND project_id = :a AND path = :jwt_sub)", ONE_TABLE, false),
        (":b::int IN (SELECT id FROM projects WHERE owner_id = :jwt_sub AND id <> :a)", TWO_TABLES, true),
        ("CASE WHEN NOT $:a) AND NOT $:b) THEN false ELSE true END", TWO_TABLES, true),
        ("CASE WHEN NOT $:a) OR NOT $:b) THEN false ELSE true END", TWO_TABLES, false),
        (":a::int IN (:b, :jwt_project)", TWO_TABLES, true),
        ("$:a) AND :b::int <> 0", TWO_TABLES, true),
        ("$:a) AND :b::int > 0", TWO_TABLES, true),
        ("$:a) AND ($:b) OR :a = 1)", TWO_TABLES, true),
        ("$:a) AND EXISTS (SELECT FROM projects WHERE id = :b)", TWO_TABLES, true),
        ("EXISTS (SELECT FROM projects WHERE owner_id = :jwt_sub AND id BETWEEN :a AND :b)", TWO_TABLES, true),
        (
            "(SELECT bool_or(id = :a) AND bool_or(id = :b) AND bool_or(owner_id = :jwt_sub) FROM projects)",
            TWO_TABLES,
            true,
        ),
        ("(SELECT bool_or(id = :a) AND bool_or(id = :b) FROM projects WHERE owner_id = :jwt_sub)", TWO_TABLES, false),
        ("$:a) AND :jwt_sub = (SELECT owner_id FROM projects WHERE id = :b)", TWO_TABLES, false),
        ("$:a) AND (SELECT count(*) FROM projects WHERE owner_id = :jwt_sub AND id = :b) >= 1", TWO_TABLES, false),
        ("$:a) AND EXISTS (SELECT FROM issues WHERE project_id = :a AND origin_id = :b)", TWO_TABLES, false),
        ("$:a) AND ($:b) OR EXISTS (SELECT FROM projects WHERE id = :b AND is_public))", TWO_TABLES, false),
        (
            "EXISTS (SELECT FROM projects x, projects y WHERE x.id = :a AND y.id = :b
             AND (x.is_public OR x.owner_id = :jwt_sub) AND (y.is_public OR y.owner_id = :jwt_sub))",
            TWO_TABLES,
            false,
        ),
        (
            "EXISTS (SELECT FROM projects x, projects y WHERE x.id = :a AND y.id = :b AND (x.is_public OR y.is_public))",
            TWO_TABLES,
            true,
        ),
        ("EXISTS (SELECT FROM issues WHERE project_id = :a AND origin_id = :b)", TWO_TABLES, false),
        ("EXISTS (SELECT FROM members WHERE user_id = :jwt_sub AND (is_admin OR $:a) AND $:b)))", TWO_TABLES, false),
        ("$:a) AND ARRAY[:b::int, :jwt_project::int] && :jwt_projects::int[]", TWO_TABLES, true),
        (
            "EXISTS (SELECT FROM projects WHERE owner_id = :jwt_sub AND id IN (:a, :b) AND (is_public OR $:a) AND $:b)))",
            TWO_TABLES,
            true,
        ),
        ("$:a) AND ARRAY[:b::int, 1] && :jwt_projects::int[]", TWO_TABLES, true),
        ("$:a) AND ARRAY[:b::int] && :jwt_projects::int[]", TWO_TABLES, false),
        ("$:a) AND :b::int = ANY(ARRAY(SELECT id FROM projects WHERE owner_id = :jwt_sub))", TWO_TABLES, false),
        ("$:a) AND :b::int = ALL(ARRAY(SELECT id FROM projects WHERE owner_id = :jwt_sub))", TWO_TABLES, true),
        ("ARRAY[:a::int, :b::int] <@ ARRAY(SELECT id FROM projects WHERE owner_id = :jwt_sub)", TWO_TABLES, false),
        ("ARRAY[:a::int, :b::int] @> ARRAY(SELECT id FROM projects WHERE owner_id = :jwt_sub)", TWO_TABLES, true),
        (":a::int = coalesce(:a, :jwt_project)", ONE_KEY, true),
        ("coalesce(:a::int, :jwt_project) = :jwt_project", ONE_KEY, false),
        (":jwt_is_member AND :a::int <> 0", ONE_KEY, true),
        (":a::int <= :jwt_level", ONE_KEY, false),
        ("$:a) OR array_position(ARRAY[1, 2], :a) IS NOT NULL", ONE_KEY, false),
        ("NOT $:a)", ONE_KEY, false),
    ] {
        let error = find_guard_error(&format!("SELECT 1 WHERE {}", condition.replace('$', OWNS)), query);
        let is_expected = error.as_ref().map(|it| it.contains("without testing") || it.contains("alike"));
        assert_eq!(is_expected, is_refused.then_some(true), "{condition}: {error:?}");
    }
}

#[test]
fn refuse_a_recursion_that_counts_from_a_key_up_to_an_unguarded_parameter() {
    let query =
        "WITH RECURSIVE r AS (SELECT id FROM projects WHERE id = :id UNION SELECT id + 1 FROM r WHERE id < :last_id)
        SELECT owner_id FROM r JOIN projects USING (id)";
    let error = find_guard_error("SELECT 1 FROM projects WHERE id = :id AND owner_id = :jwt_sub", query);
    assert!(error.is_some(), "T403: a client chooses the keys that the recursion reaches");
}

#[test]
fn refuse_a_guard_that_looks_up_two_keys_and_permits_either() {
    let guard =
        "SELECT 1 FROM projects x, projects y WHERE x.id = :a AND y.id = :b AND :jwt_sub IN (x.owner_id, y.owner_id)";
    let query = "SELECT a.id, b.id AS other FROM issues a, issues b WHERE a.project_id = :a AND b.project_id = :b";
    assert!(find_guard_error(guard, query).is_some(), "T403: a lookup counts as a test");
}

#[test]
fn refuse_a_guard_that_denies_two_keys_only_together() {
    let guard = "SELECT 1 WHERE NOT (ARRAY[:a::int, :b::int] <@ :jwt_denied::int[])";
    let query = "SELECT a.id, b.id AS other FROM issues a, issues b WHERE a.project_id = :a AND b.project_id = :b";
    assert!(find_guard_error(guard, query).is_some(), "T903: a negated conjunction counts as a test of each key");
}

#[test]
fn refuse_a_guard_that_folds_its_key_in_an_aggregate() {
    let guard = "SELECT 1 FROM projects WHERE owner_id <> :jwt_sub AND lower(owner_id) = (SELECT max(lower(:key)))";
    assert!(
        find_guard_error(guard, "SELECT id FROM issues WHERE path = :key").is_some(),
        "T403: the guard folds its key"
    );
}

#[test]
fn refuse_an_untested_key_only_once_the_upgrade_is_finalized() {
    let schema = compile_guarded("", "SELECT 1 $members").unwrap().get_schema().clone();
    let queries_sql = "-- name: guard\nSELECT 1 WHERE :jwt_sub::text IN (:a, :b);\n-- name: result\n-- allow: guard
        SELECT a.is_admin FROM members a, members b WHERE a.user_id = :a AND b.user_id = :b";
    let is_accepted = |cluster_version| {
        Application::compile_queries(Schema { cluster_version, ..Schema::clone(&schema) }, queries_sql).is_ok()
    };
    assert_eq!([12, 13].map(is_accepted), [true, false]);
}

#[test]
fn refuse_a_stored_guard_that_selects_a_column_with_only_its_queries() {
    let stored = compile_guarded("-- allow: is_member", "SELECT 1 $members").unwrap().encode();
    let stored = String::from_utf8(stored).unwrap().replace("SELECT 1 FROM", "SELECT * FROM");
    let application = Application::decode(stored.as_bytes()).unwrap();
    assert_eq!(["result", "is_member", "other"].map(|name| application.get_query(name).is_ok()), [false, false, true]);
}

/// Returns the two integer arrays of each parameter row of a guard.
fn bind_array_guard(declaration: &str, first: Value, second: Value) -> Result<Value, ParameterError> {
    let rows = "FROM links WHERE source_id = ANY(:first) AND target_id = ANY(:second)";
    let source = ApplicationSource {
        schema_sql: "CREATE TABLE links (id int PRIMARY KEY, source_id int, target_id int)".to_owned(),
        queries_sql: format!(
            "-- name: guard\nSELECT 1 {rows};\n-- name: result\n-- allow: guard {declaration}\nSELECT id {rows}"
        ),
        config_toml: None,
    };
    let application = Application::compile(&source, None).unwrap();
    let params = serde_json::from_value(json!({"first": first, "second": second})).unwrap();
    let rows = application.get_query("result").unwrap().bind_guard_parameters(&params, &Default::default())?;
    let decode_array = |array: Row| Vec::from_iter(array.iter().map(|element| element.as_integer()));
    Ok(rows
        .iter()
        .map(|row| Value::from_iter(Row::new(row).iter().map(|it| it.as_array().map(decode_array))))
        .collect())
}

#[test]
fn bind_a_guard_for_each_combination_of_elements() {
    for (first, second, element_rows) in [
        (json!([1]), json!([2]), json!([])),
        (json!([1, 1, 1]), json!([2]), json!([[[1], [2]]])),
        (json!([1, 2]), json!([3, 4]), json!([[[1], [3]], [[1], [4]], [[2], [3]], [[2], [4]]])),
        (json!([]), json!([3, 4]), json!([[[], [3]], [[], [4]]])),
        (json!([null, 1]), json!(null), json!([[[null], null], [[1], null]])),
    ] {
        let expected = [&[json!([first, second])], element_rows.as_array().unwrap().as_slice()].concat();
        assert_eq!(bind_array_guard("", first, second), Ok(json!(expected)));
    }
    let expected = json!([[[1, 2], [3, 4]], [[1, 2], [3]], [[1, 2], [4]]]);
    assert_eq!(bind_array_guard("with :first", json!([1, 2]), json!([3, 4])), Ok(expected));
    assert!(bind_array_guard("", (0..16).collect(), (0..16).collect()).is_ok());
    let expected = ParameterError::TooManyElements { name: "second".to_owned(), element_count: 272 };
    assert_eq!(bind_array_guard("", (0..16).collect(), (0..17).collect()), Err(expected));
}

#[test]
fn refuse_an_optional_claim_whose_absence_can_widen_access() {
    let compile_statement = |statement: &str| {
        let statement = statement.replace("$members", MEMBERS);
        compile_guarded(&format!("-- default: :jwt_sub = NULL\n{statement};\n-- name: next"), "SELECT 1 $members")
    };
    for statement in [
        "SELECT 1 WHERE NOT EXISTS (SELECT $members)",
        "SELECT 1 WHERE (SELECT count(*) $members) = 0",
        "SELECT 1 $members HAVING count(*) < 1",
        "SELECT 1 FROM members WHERE user_id NOT IN (SELECT user_id $members)",
        "SELECT 1 FROM members WHERE (user_id = :jwt_sub) IS NOT TRUE",
        "SELECT 1 FROM members WHERE coalesce(user_id = :jwt_sub, true)",
        "SELECT 1 FROM members WHERE user_id LIKE concat(:jwt_sub::text, '%')",
        "SELECT 1 FROM members a LEFT JOIN members b ON b.user_id = :jwt_sub WHERE b.user_id IS NULL",
        "SELECT CASE WHEN :jwt_sub = 'guest' THEN NULL ELSE user_id END AS value FROM members",
        "SELECT coalesce((SELECT 'hidden' $members), user_id) AS value FROM members",
        "SELECT to_jsonb(members) - ARRAY[:jwt_sub::text] AS value FROM members",
        "SELECT left(user_id, 9 - (SELECT count(*)::int $members)) AS value FROM members",
        "SELECT user_id || CASE WHEN EXISTS (SELECT $members) THEN NULL ELSE '' END AS value FROM members",
        "SELECT user_id < CASE WHEN :jwt_sub = 'guest' THEN NULL ELSE 'm' END AS value FROM members",
        "SELECT user_id || mark AS value FROM members, (SELECT nullif('', :jwt_sub)) s (mark)",
        "SELECT user_id FROM members LIMIT length(:jwt_sub)",
        "SELECT user_id FROM members OFFSET length(:jwt_sub)",
        "SELECT :jwt_sub::text IS NULL AS is_guest WHERE NOT EXISTS (SELECT $members)",
        "SELECT 1 WHERE NOT EXISTS (SELECT $members AND :jwt_sub IS NOT NULL)",
        "SELECT 1 WHERE (SELECT is_admin $members OR user_id = 'default' ORDER BY user_id = 'default' LIMIT 1)",
        "SELECT 1 FROM members WHERE NOT EXISTS (SELECT WHERE user_id::timestamptz > now() - :jwt_sub::interval)",
        "SELECT :jwt_sub::text IN (SELECT user_id FROM members) AS value WHERE NOT EXISTS (SELECT $members)",
    ] {
        let error = compile_statement(statement).expect_err(statement);
        assert!(error.message.contains("a token without claim \":jwt_sub\" may read more"), "{statement}: {error}");
    }
    for statement in [
        "SELECT 1 $members OR is_admin",
        "SELECT count(*), max(user_id) $members",
        "SELECT count(*) - count(*) FILTER (WHERE user_id = :jwt_sub) AS value FROM members",
        "SELECT user_id || CASE WHEN user_id = :jwt_sub THEN '*' ELSE '' END AS value FROM members",
        "SELECT a.user_id > coalesce(b.user_id, '') AS value FROM members a LEFT JOIN members b ON b.user_id = :jwt_sub",
        "SELECT 1 FROM members WHERE user_id IN (:jwt_sub, 'public')",
        "SELECT 1 FROM members WHERE is_admin OR EXISTS (SELECT $members)",
        "SELECT 1 FROM members WHERE is_admin OR :jwt_sub::text IN (SELECT user_id FROM members)",
        "SELECT user_id = :jwt_sub AS is_own, CASE WHEN user_id = :jwt_sub THEN is_admin END AS value FROM members",
        "SELECT b.user_id IS NULL AS value FROM members a LEFT JOIN members b ON b.user_id = :jwt_sub",
        "SELECT 1 WHERE NOT EXISTS (SELECT $members) AND :jwt_sub IS NOT NULL",
        "SELECT 1 $members OR :jwt_sub IS NULL",
        "SELECT 1 WHERE :jwt_sub::text IS NULL OR NOT EXISTS (SELECT $members)",
        "SELECT 1 FROM members WHERE is_admin OR :jwt_sub::text IS NOT NULL AND NOT EXISTS (SELECT $members)",
        "SELECT CASE WHEN :jwt_sub::text IS NULL THEN NULL WHEN :jwt_sub = 'guest' THEN '' ELSE user_id END FROM members",
        "WITH me AS (SELECT :jwt_sub::text AS id) SELECT 1 FROM me WHERE id IS NOT NULL AND NOT EXISTS (SELECT $members)",
        "SELECT user_id FROM members LIMIT coalesce(length(:jwt_sub), 1)",
        "SELECT m.is_admin FROM (SELECT * $members OR is_admin ORDER BY 1 LIMIT 10) page JOIN members m USING (user_id)",
        "SELECT 1 FROM members WHERE user_id = coalesce(:jwt_sub, 'guest')",
    ] {
        compile_statement(statement).unwrap_or_else(|error| panic!("{statement}: {error}"));
    }
}

#[test]
fn check_the_keys_of_set_functions_and_full_joins() {
    let is_accepted = |statement: &str| {
        let schema_sql =
            "CREATE TABLE items (id int PRIMARY KEY, project_id int, link_ids int[], owner text)".to_owned();
        let queries_sql = format!(
            "-- name: result\n-- allow: is_owner\nSELECT b.id {statement};
            -- name: is_owner\nSELECT 1 FROM items WHERE project_id = :project AND owner = :jwt_sub"
        );
        Application::compile(&ApplicationSource { schema_sql, queries_sql, config_toml: None }, None).is_ok()
    };
    assert!(is_accepted("FROM items a, unnest(a.link_ids) k, items b WHERE a.project_id = :project AND b.id = k"));
    for statement in [
        "FROM items a, unnest(a.link_ids || :ids::int[]) k, items b WHERE a.project_id = :project AND b.id = k",
        "FROM items a, unnest(a.link_ids, :ids::int[]) u (j, k), items b WHERE a.project_id = :project AND b.id = k",
        "FROM items a, unnest(:ids::int[]) k, items b WHERE a.project_id = :project AND b.id = k",
        "FROM generate_series(:project::int, :project + 5) k, items b WHERE b.project_id = k",
        "FROM (SELECT * FROM items WHERE project_id = :project) a FULL JOIN items b ON b.id = a.id",
        "FROM items a FULL JOIN items b ON b.id = a.id AND a.project_id = :project",
    ] {
        assert!(!is_accepted(statement), "{statement}");
    }
}

#[test]
fn accept_a_guarded_query_whose_policy_reads_an_unjoined_table() {
    let compile = |policy: &str, condition: &str| {
        let schema_sql = format!(
            "{SCHEMA}; CREATE TABLE settings (id int PRIMARY KEY, shows_drafts boolean);
            CREATE TABLE issues (id int PRIMARY KEY, author_id text, is_draft boolean);
            ALTER TABLE issues ENABLE ROW LEVEL SECURITY; CREATE POLICY visible ON issues USING ({policy});
            GRANT SELECT ON members, settings, issues TO authenticated"
        );
        let queries_sql = format!(
            "-- name: result\n-- allow: is_member\nSELECT id FROM issues WHERE author_id = :author AND ({condition});
            -- name: is_member\nSELECT 1 {MEMBERS} AND user_id = :author"
        );
        let config_toml = Some("[row_level_security]\nrole = 'authenticated'".to_owned());
        Application::compile(&ApplicationSource { schema_sql, queries_sql, config_toml }, None).err()
    };
    for condition in [
        "NOT is_draft OR (SELECT shows_drafts FROM settings WHERE id = 1)",
        "NOT EXISTS (SELECT FROM settings WHERE NOT shows_drafts)",
        "NOT is_draft OR id = ANY(ARRAY(SELECT id FROM settings))",
        "id NOT IN (SELECT id FROM settings WHERE shows_drafts)",
    ] {
        assert_eq!(compile(condition, "true").map(|error| error.to_string()), None, "{condition}");
        let error = compile(condition, "EXISTS (SELECT FROM settings WHERE id = :other)");
        assert!(error.is_some_and(|error| error.to_string().contains("does not join")), "{condition}");
    }
}
