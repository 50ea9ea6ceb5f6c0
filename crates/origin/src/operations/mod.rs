//! Status, health and credential endpoints.
