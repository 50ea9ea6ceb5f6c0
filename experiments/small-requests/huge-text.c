// Preloaded library: copies the program's read-only segments into anonymous transparent huge pages.
// It acts only on programs whose path contains "huge", so that one benchmark can compare two copies.
#define _GNU_SOURCE
#include <link.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>

#define HUGE_PAGE_SIZE (2ul << 20)
#define ALIGN_UP(address) (((address) + HUGE_PAGE_SIZE - 1) & -HUGE_PAGE_SIZE)

static int remap_segments(struct dl_phdr_info *program, size_t size, void *data) {
    for (const ElfW(Phdr) *segment = program->dlpi_phdr; segment < program->dlpi_phdr + program->dlpi_phnum; segment++) {
        size_t address = program->dlpi_addr + segment->p_vaddr;
        size_t start = ALIGN_UP(address), end = (address + segment->p_memsz) & -HUGE_PAGE_SIZE;
        if (segment->p_type != PT_LOAD || segment->p_flags & PF_W || end <= start) continue;
        size_t length = end - start;
        void *mapping = mmap(0, length + HUGE_PAGE_SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        void *copy = (void *)ALIGN_UP((size_t)mapping);
        madvise(copy, length, MADV_HUGEPAGE);
        memcpy(copy, (void *)start, length);
        mprotect(copy, length, PROT_READ | (segment->p_flags & PF_X ? PROT_EXEC : 0));
        mremap(copy, length, length, MREMAP_MAYMOVE | MREMAP_FIXED, start);
    }
    return 1;
}

__attribute__((constructor)) static void remap_program(void) {
    if (strstr((char *)getauxval(AT_EXECFN), "huge")) dl_iterate_phdr(remap_segments, 0);
}
