//! The test runs itself as a child process, which the panic must end.

use std::{os::unix::process::ExitStatusExt, process::Command};

const CHILD_VARIABLE: &str = "SPLITKEY_SUPERVISION_CHILD";
const SIGABRT: i32 = 6;

#[tokio::test]
async fn panic_in_a_supervised_task_aborts_the_process() {
    splitkey_link::spawn_supervised(async {}).await.unwrap();
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        let _ = splitkey_link::spawn_supervised(async { panic!("injected") }).await;
        return;
    }
    let output = Command::new(std::env::current_exe().unwrap())
        .env(CHILD_VARIABLE, "1")
        .output()
        .unwrap();
    assert_eq!(output.status.signal(), Some(SIGABRT), "{output:?}");
}
