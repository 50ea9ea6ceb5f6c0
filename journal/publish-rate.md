# Publishing 20 times a second

## History

At 20 publishes a second, the site-wide limit of 1,000 generations left 50 s of a promised 48 hours. With more archives than that it left none (L92).

| Option | Result |
|---|---|
| Keep everything | 3.5 million versions in 48 hours, at up to 7 kB for each changed file, and every replaced blob |
| Thin within one site-wide limit | 20 busy archives get 50 versions each, and 2,000 archives none |
| A limit for each archive only | 10,000 archives have no useful bound |
| Drop the version that leaves the smallest gap for its age | Each archive keeps other moments, so no generation has the whole site |
| A limit for each archive and 32 times that for the site; keep the versions that were current at multiples of a power of two of milliseconds (chosen) | The multiples nest, so the coarsest archive's moments are whole. With 100 versions for each of 5 archives, gaps stay under a quarter of the age |

Thinning broke an assumption that truncation had hidden: a publisher reads the generation at which it began, and that number belongs to whichever archive
committed last. It was refused once that archive had dropped it. Now a marker stands for every run of expired versions, so any number can be read for an archive that still has its version.
