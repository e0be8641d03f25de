package org.wuhollow.peer.contract.sandbox;

/** The system calls that a contract's JVM needs, with their numbers on x86-64 and on AArch64. */
enum SystemCall {
  ACCESS(21, SystemCall.ABSENT),
  ARCH_PRCTL(158, SystemCall.ABSENT),
  BRK(12, 214),
  CLOCK_GETRES(229, 114),
  CLOCK_GETTIME(228, 113),
  CLOCK_NANOSLEEP(230, 115),
  CLONE(56, 220),
  CLOSE(3, 57),
  DUP(32, 23),
  DUP2(33, SystemCall.ABSENT),
  DUP3(292, 24),
  EXECVE(59, 221),
  EXIT(60, 93),
  EXIT_GROUP(231, 94),
  FACCESSAT(269, 48),
  FCNTL(72, 25),
  FSTAT(5, 80),
  FSTATFS(138, 44),
  FUTEX(202, 98),
  GETCPU(309, 168),
  GETCWD(79, 17),
  GETDENTS64(217, 61),
  GETEGID(108, 177),
  GETEUID(107, 175),
  GETGID(104, 176),
  GETPID(39, 172),
  GETPPID(110, 173),
  GETRANDOM(318, 278),
  GETRLIMIT(97, 163),
  GETRUSAGE(98, 165),
  GETTID(186, 178),
  GETTIMEOFDAY(96, 169),
  GETUID(102, 174),
  IOCTL(16, 29),
  LSEEK(8, 62),
  LSTAT(6, SystemCall.ABSENT),
  MADVISE(28, 233),
  MMAP(9, 222),
  MPROTECT(10, 226),
  MREMAP(25, 216),
  MUNMAP(11, 215),
  NANOSLEEP(35, 101),
  NEWFSTATAT(262, 79),
  OPENAT(257, 56),
  PIPE2(293, 59),
  PREAD64(17, 67),
  PRLIMIT64(302, 261),
  READ(0, 63),
  READLINK(89, SystemCall.ABSENT),
  READLINKAT(267, 78),
  RESTART_SYSCALL(219, 128),
  RSEQ(334, 293),
  RT_SIGACTION(13, 134),
  RT_SIGPROCMASK(14, 135),
  RT_SIGRETURN(15, 139),
  RT_SIGSUSPEND(130, 133),
  SCHED_GETAFFINITY(204, 123),
  SCHED_YIELD(24, 124),
  SET_ROBUST_LIST(273, 99),
  SET_TID_ADDRESS(218, 96),
  SIGALTSTACK(131, 132),
  STAT(4, SystemCall.ABSENT),
  STATFS(137, 43),
  STATX(332, 291),
  SYSINFO(99, 179),
  TGKILL(234, 131),
  TIMES(100, 153),
  UNAME(63, 160),
  WAITID(247, 95),
  WRITE(1, 64),
  WRITEV(20, 66);

  static final int ABSENT = -1;

  private final int amd64Number;
  private final int aarch64Number;

  SystemCall(int amd64Number, int aarch64Number) {
    this.amd64Number = amd64Number;
    this.aarch64Number = aarch64Number;
  }

  int getNumber(boolean isAmd64) {
    return isAmd64 ? amd64Number : aarch64Number;
  }
}
