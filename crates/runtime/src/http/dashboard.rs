//! Serves the dashboard's static files. They need no token: the page asks for it, and sends it to `/v1/cluster`.

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::response::Redirect;
use axum::routing::get;
use livejoin_monitor::DASHBOARD_FILES;

/// Trusted Types make the browser refuse every assignment of markup, so a name can only ever be text.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; \
                      base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

pub(super) fn build_dashboard_router() -> Router {
    // Relative locations keep working behind a proxy that adds a path prefix.
    let redirect = get(async || Redirect::temporary("dashboard/"));
    let mut router = Router::new().route("/", redirect.clone()).route("/dashboard", redirect);
    for file in DASHBOARD_FILES {
        let headers = [
            (CONTENT_TYPE, file.content_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        let path = format!("/dashboard/{}", file.name.trim_end_matches("index.html"));
        router = router.route(&path, get(async move || (headers, file.contents)));
    }
    router
}
