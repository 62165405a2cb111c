-- An expression: the revision of the event trigger and its function, or NULL if it is missing or disabled.
(SELECT concat_ws(' ', e.oid, e.xmin, f.xmin) FROM pg_event_trigger e JOIN pg_proc f ON f.oid = evtfoid
    WHERE evtname = :event_trigger AND evtenabled = 'A')
