//! Publishing API.
