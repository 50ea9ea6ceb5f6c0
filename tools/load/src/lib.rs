//! Load generator that checks every byte, and the benchmark against nginx.
