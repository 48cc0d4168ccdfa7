//! The files of the dashboard. They are public: the page asks for a token if the API needs one.

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::routing::get;

/// Forbids inline scripts, other origins and framing, and any assignment of text as markup.
const SECURITY_POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; \
                               frame-ancestors 'none'; require-trusted-types-for 'script'";

/// The path, content type and content of each file.
const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../assets/index.html")),
    ("/assets/icon.svg", "image/svg+xml", include_str!("../assets/icon.svg")),
    ("/assets/dashboard.css", "text/css", include_str!("../assets/dashboard.css")),
    ("/assets/dashboard.js", "text/javascript", include_str!("../assets/dashboard.js")),
    ("/assets/charts.js", "text/javascript", include_str!("../assets/charts.js")),
    ("/assets/events.js", "text/javascript", include_str!("../assets/events.js")),
    ("/assets/format.js", "text/javascript", include_str!("../assets/format.js")),
    ("/assets/transactions.js", "text/javascript", include_str!("../assets/transactions.js")),
];

pub(crate) fn add_routes<S: Clone + Send + Sync + 'static>(router: Router<S>) -> Router<S> {
    FILES.iter().fold(router, |router, &(path, content_type, content)| {
        let headers = [
            (CONTENT_TYPE, content_type),
            (CONTENT_SECURITY_POLICY, SECURITY_POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, content)))
    })
}
