package main

// Go's runtime exits with 2, which scripts take for a verdict, in two cases that no Go code can reach. Hence this C.

/*
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/resource.h>
#include <unistd.h>

static void exit_as_aborted(int number) { _exit(128 + number); }

__attribute__((constructor)) static void abort_on_early_crash(int argc, char **argv) {
	// A container's first process cannot end by its own signal. The runtime passes that on to a handler that it found.
	if (getpid() == 1) {
		struct sigaction action = {.sa_handler = exit_as_aborted, .sa_flags = SA_ONSTACK};
		sigaction(SIGABRT, &action, NULL);
	}
#ifdef __GLIBC__ // Other libraries give a constructor no arguments.
	// Before main only this variable makes the runtime abort, and it reads the environment that the process began with.
	const char *traceback = getenv("GOTRACEBACK");
	if ((traceback == NULL || strcmp(traceback, "crash") != 0) && setenv("GOTRACEBACK", "crash", 1) == 0) {
		setrlimit(RLIMIT_CORE, &(struct rlimit){1, 1});
		execv((const char *)getauxval(AT_EXECFN), argv); // If that fails, the program runs as it is.
	}
#endif
}
*/
import "C"
