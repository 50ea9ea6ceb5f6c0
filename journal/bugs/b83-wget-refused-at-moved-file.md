# B83: `wget -c` is refused at a moved file with the same content (a limit)

- **Found by:** a developer (a model). It is the cost of W68's fix; release 0.3.0 resumes.
- **Symptom:** with a local copy, `wget -c` gets 412 and exits with 8 at a redirect whose URL once served a file.
- **Cause:** it sends the same request as wget's own retry, which writes a wrong file after a redirect.
- **Failed attempt:** serving the target's range directly, which suits both requests, caused W76, W77 and W78. `resume_guard` on the redirect limits the refusal.
- **Test:** `B83`.

nginx redirects, and so has W68. The 412 is a visible refusal that prevents that wrong file; `loses_offset_at_redirect = false` lifts it.
