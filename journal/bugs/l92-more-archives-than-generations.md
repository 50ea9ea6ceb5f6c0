# L92, B130, B131: sites with very many archives (open)

- **Found by:** an independent test (a model) of archives as records. No release has it.
- **L92:** each archive's current version is charged to `max_generations`, so with 2,000 archives the busiest loses each earlier version at once. `ls -R` and `rollback --prefix /` of the eighth-newest generation were refused, which 0.4.0 accepts.
- **B130:** the view of a format 6 catalog converts generations times archives after each commit: 0.5 s with 200 archives and 4.8 s with 2,000, in the development profile.
- **B131:** by reading, a generation stays while any archive lists it, so shared ones are bounded only per archive.
- **Remedy not built:** history that is thinned by age and stored on disk needs no site-wide count.
- **Also fixed, from reading and without a test:** the view moved commit times back to the latest date, so a publisher's slow clock shortened `minimum_retention` in a mixed cluster.
- **Test:** none. The property test of the generation limit, with 300 seeds, was replaced by six examples when archives became records, and should return.
