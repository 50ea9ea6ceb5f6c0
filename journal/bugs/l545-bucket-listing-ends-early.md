# L545: `publish s3:// --delete` removed the files after a listing's first page

- **Found by:** a review against the S3 library's source (a model), and shown with a mock. No release has it, and no real store is known to trigger it.
- **Cause:** the library ignores `IsTruncated`, and parses any XML document as a listing. So a store that knows only version 1 of the request, or repeats an error with status 200, ends both listings
  at the same key. S3's documentation warns that status 200 does not imply valid content. Only a large removal is stopped as implausible.
- **Fix:** the second listing has pages of 999 keys instead of 1,000, so such an end makes the two differ.
- **Limit:** a faulty store whose pages are shorter than both is not noticed. Checking `IsTruncated` needs a change of the library.
- **Test:** `L545`.
