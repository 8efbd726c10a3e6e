package disk

// Pebble takes its block cache and memtables from the C allocator. Left alone, glibc gives each
// thread its own arena, and since blocks are freed by whichever thread evicts them, every arena
// grows to its own peak: a store that used 115 MB kept 270 MB resident. It also stops returning
// large buffers to the kernel once it has seen one freed. One arena would be smaller
// still, but parallel reads then queue for it. The settings must be made before the Go runtime
// starts its threads, hence the constructor. LARCHMONT_TUNING=off leaves the allocator alone.

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
#include <string.h>
__attribute__((constructor)) static void larchmont_tune_malloc(void) {
	const char *tuning = getenv("LARCHMONT_TUNING");
	if (tuning != NULL && strcmp(tuning, "off") == 0) return;
	mallopt(M_ARENA_MAX, 2);
	mallopt(M_MMAP_THRESHOLD, 256 << 10);
}
#endif
*/
import "C"
