CREATE TABLE todos (
  id uuid PRIMARY KEY,
  owner text NOT NULL,
  title text NOT NULL CHECK (length(title) BETWEEN 1 AND 200),
  is_done boolean NOT NULL DEFAULT false,
  created_at timestamptz NOT NULL DEFAULT now()
);
