//! The dashboard at `/`. Its files are compiled in, and its URLs are relative so that it works under a path prefix.

use axum::{Router, http::header::CONTENT_TYPE, routing::get};

/// The path, media type and content of each file.
const FILES: [(&str, &str, &str); 13] = [
    ("/", "text/html; charset=utf-8", include_str!("../dashboard/index.html")),
    ("/dashboard/icon.svg", "image/svg+xml", include_str!("../dashboard/icon.svg")),
    ("/dashboard/style.css", "text/css", include_str!("../dashboard/style.css")),
    ("/dashboard/account.js", "text/javascript", include_str!("../dashboard/account.js")),
    ("/dashboard/batch.js", "text/javascript", include_str!("../dashboard/batch.js")),
    ("/dashboard/instruction.js", "text/javascript", include_str!("../dashboard/instruction.js")),
    ("/dashboard/payment.js", "text/javascript", include_str!("../dashboard/payment.js")),
    ("/dashboard/query.js", "text/javascript", include_str!("../dashboard/query.js")),
    ("/dashboard/transaction.js", "text/javascript", include_str!("../dashboard/transaction.js")),
    ("/dashboard/common.js", "text/javascript", include_str!("../dashboard/common.js")),
    ("/dashboard/consensus.js", "text/javascript", include_str!("../dashboard/consensus.js")),
    ("/dashboard/lookup.js", "text/javascript", include_str!("../dashboard/lookup.js")),
    ("/dashboard/main.js", "text/javascript", include_str!("../dashboard/main.js")),
];

pub fn build_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, media_type, content)| {
        router.route(path, get(([(CONTENT_TYPE, media_type)], content)))
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn advice_for_an_offer_names_the_command_of_its_maker() {
        let advice = super::FILES.iter().find_map(|(.., content)| content.split_once("maker's “")).unwrap().1;
        assert!(advice.starts_with("nilvara exchange withdraw”"));
    }
}
