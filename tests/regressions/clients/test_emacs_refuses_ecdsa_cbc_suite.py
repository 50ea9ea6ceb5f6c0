"""HTTP-11: stock Emacs refuses the cipher suite that the origin selects for it.

Trigger: the site has an ECDSA and an RSA certificate, or with --ecdsa-only the first alone. --control leaves only the second.
Expected: `package-install` succeeds, in `split` mode if there is an RSA certificate.
Got: ECDHE-ECDSA-AES128-SHA, which fails Emacs's check `ecdsa-cbc-cipher` at the default `network-security-level`.
--priority=STRING sets `gnutls-algorithm-priority`, which removes the padding of the ClientHello.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.programs import run_text_program

FILES = {
    "elpa/archive-contents": b'(1 (demo . [(1 0) nil "Demo" single]))\n',
    "elpa/demo-1.0.el": b";;; demo.el --- Demo\n;; Version: 1.0\n(provide 'demo)\n;;; demo.el ends here\n",
}


@pytest.mark.bug("H150")
@pytest.mark.bug("H150", "--ecdsa-only")
@pytest.mark.bug("H161", "--priority=NORMAL:-VERS-TLS1.3")
@pytest.mark.bug("H161", "--priority=NORMAL", xfail=True)
def test_emacs_refuses_ecdsa_cbc_suite(cluster):
    origin, edge = cluster.origins[0], cluster.edges[0]
    removed_type = "ecdsa" if IS_CONTROL else "rsa" if "--ecdsa-only" in ARGUMENTS else None
    if removed_type:
        pattern = rf"\[\[tls\.certificates\]\]\n.*/{removed_type}\.pem.*\n.*/{removed_type}\.key.*\n"
        cluster.edit_config(origin, pattern, "")
        for node in edge, origin:
            cluster.kill_node(node)
        for node in origin, edge:
            cluster.start_node(node)
            cluster.wait_until_ready(node)
    cluster.publish_files(FILES)
    priority = next((f'"{text.split("=")[1]}"' for text in ARGUMENTS if text.startswith("--priority=")), "nil")
    program = f"""(progn (require 'package) (require 'gnutls)
        (setq gnutls-trustfiles '("{cluster.ca_certificate}") package-check-signature nil
              gnutls-algorithm-priority {priority}
              package-archives '(("mirror" . "https://localhost:{edge["port"]}/elpa/")))
        (package-initialize) (package-refresh-contents) (package-install 'demo)
        (print (gnutls-peer-status (open-network-stream "site" nil "localhost" {edge["port"]} :type 'tls))))"""
    environment = {"PATH": cluster.environment["PATH"], "HOME": str(cluster.directory)}
    result = run_text_program("emacs", "--batch", "--eval", program, env=environment)
    expected_text = ':protocol "TLS1.3"' if removed_type == "rsa" else ':cipher "AES-128-CBC"'
    assert result.returncode == 0 and expected_text in result.stdout, result.stdout
