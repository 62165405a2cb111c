// The board of examples/boards in Zero's query language. It has no counts, so it selects the comment rows.

import {
  createBuilder,
  createSchema,
  defineQueries,
  defineQuery,
  number,
  relationships,
  string,
  table,
} from "@rocicorp/zero";

const users = table("users")
  .columns({ id: number(), display_name: string(), avatar_url: string().optional() })
  .primaryKey("id");
const comments = table("comments").columns({ id: number(), issue_id: number() }).primaryKey("id");
const issues = table("issues")
  .columns({
    id: number(),
    team_id: number(),
    project_id: number(),
    assignee_id: number().optional(),
    title: string(),
    status: string(),
    priority: number(),
  })
  .primaryKey("id");

const issueRelationships = relationships(issues, ({ one, many }) => ({
  assignee: one({ sourceField: ["assignee_id"], destField: ["id"], destSchema: users }),
  comments: many({ sourceField: ["id"], destField: ["issue_id"], destSchema: comments }),
}));

export const schema = createSchema({ tables: [users, issues, comments], relationships: [issueRelationships] });

export const queries = defineQueries({
  board: defineQuery(({ args: teamId }) =>
    createBuilder(schema)
      .issues.where("team_id", teamId)
      .where("project_id", 1)
      .where("status", "!=", "done")
      .related("assignee")
      .related("comments")
      .orderBy("priority", "asc")
      .orderBy("id", "asc")
      .limit(500),
  ),
});
