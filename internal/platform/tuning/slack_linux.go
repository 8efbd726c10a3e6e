package tuning

// Whenever a message wakes the process, Go's monitor thread wakes too and polls every 20 µs until
// all is idle again. That took a fifth of a node's CPU, and no profile shows it. The kernel may now
// end any sleep up to 4 ms late, which spares most of the polls and is nothing beside a slot.
// Threads inherit the setting, so it must be made before the runtime starts, hence the constructor.

/*
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
__attribute__((constructor)) static void larchmont_relax_timers(void) {
	const char *tuning = getenv("LARCHMONT_TUNING");
	if (tuning != NULL && strcmp(tuning, "off") == 0) return;
	prctl(PR_SET_TIMERSLACK, 4000000UL, 0, 0, 0);
}
*/
import "C"
