package org.wuhollow.peer.contract.sandbox;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A seccomp filter that allows only a {@link SystemCall}. The process then cannot change a file or
 * its attributes, create a socket or a process, or signal or trace another process.
 */
final class SystemCallFilter {
  // The constants have the names of linux/filter.h, linux/seccomp.h and the system calls' headers.
  private static final int BPF_LD_W_ABS = 0x20;
  private static final int BPF_ALU_AND_K = 0x54;
  private static final int BPF_JMP_JEQ_K = 0x15;
  private static final int BPF_RET_K = 0x06;
  private static final int SECCOMP_RET_ALLOW = 0x7fff_0000;
  private static final int SECCOMP_RET_ERRNO = 0x0005_0000;
  private static final int AUDIT_ARCH_X86_64 = 0xc000_003e;
  private static final int AUDIT_ARCH_AARCH64 = 0xc000_00b7;
  private static final int EPERM = 1;
  private static final int ENOSYS = 38;
  private static final int O_ACCMODE = 0x3;
  private static final int O_CREAT = 0x40;
  private static final int O_TRUNC = 0x200;
  private static final int CLONE_THREAD = 0x1_0000;
  private static final int FIONREAD = 0x541b;
  private static final int F_GETFL = 3;

  // Offsets in struct seccomp_data.
  private static final int NUMBER_OFFSET = 0;
  private static final int ARCHITECTURE_OFFSET = 4;
  private static final int ARGUMENTS_OFFSET = 16;

  /** Holds if the {@code mask} bits in the low word of an argument equal {@code expectedBits}. */
  private record Condition(int argumentIndex, int mask, int expectedBits) {}

  private SystemCallFilter() {}

  /** Returns the filter as a struct sock_fprog. */
  static MemorySegment createProgram(Arena arena) {
    long[] instructions = encodeInstructions();
    return arena.allocateFrom(
        JAVA_LONG, instructions.length, arena.allocateFrom(JAVA_LONG, instructions).address());
  }

  private static @Nullable Condition findCondition(SystemCall call) {
    return switch (call) {
      case OPENAT -> new Condition(2, O_ACCMODE | O_CREAT | O_TRUNC, 0);
      case CLONE -> new Condition(0, CLONE_THREAD, CLONE_THREAD);
      case TGKILL -> new Condition(0, -1, (int) ProcessHandle.current().pid());
      case PRLIMIT64 -> new Condition(0, -1, 0);
      case IOCTL -> new Condition(1, -1, FIONREAD);
      // The later commands take locks, or direct signals at another process.
      case FCNTL -> new Condition(1, ~F_GETFL, 0);
      default -> null;
    };
  }

  private static long[] encodeInstructions() {
    String architecture = System.getProperty("os.arch");
    boolean isAmd64 = "amd64".equals(architecture);
    if (!isAmd64 && !"aarch64".equals(architecture)) {
      throw new IllegalStateException("the sandbox does not support os.arch " + architecture);
    }
    // The C library falls back on an older call after ENOSYS, as from clone3 to clone.
    long unknownCall = encodeStatement(BPF_RET_K, SECCOMP_RET_ERRNO | ENOSYS);
    long allowedCall = encodeStatement(BPF_RET_K, SECCOMP_RET_ALLOW);
    LongStream.Builder program =
        LongStream.builder()
            .add(encodeStatement(BPF_LD_W_ABS, ARCHITECTURE_OFFSET))
            .add(encodeJump(isAmd64 ? AUDIT_ARCH_X86_64 : AUDIT_ARCH_AARCH64, 1, 0))
            .add(unknownCall)
            .add(encodeStatement(BPF_LD_W_ABS, NUMBER_OFFSET));
    for (SystemCall call : SystemCall.values()) {
      int number = call.getNumber(isAmd64);
      if (number == SystemCall.ABSENT) {
        continue;
      }
      Condition condition = findCondition(call);
      if (condition == null) {
        program.add(encodeJump(number, 0, 1)).add(allowedCall);
      } else {
        program
            .add(encodeJump(number, 0, 5))
            .add(
                encodeStatement(
                    BPF_LD_W_ABS, ARGUMENTS_OFFSET + Long.BYTES * condition.argumentIndex()))
            .add(encodeStatement(BPF_ALU_AND_K, condition.mask()))
            .add(encodeJump(condition.expectedBits(), 0, 1))
            .add(allowedCall)
            .add(encodeStatement(BPF_RET_K, SECCOMP_RET_ERRNO | EPERM));
      }
    }
    return program.add(unknownCall).build().toArray();
  }

  /** Returns a little-endian struct sock_filter. */
  private static long encodeStatement(int opcode, int operand) {
    return ((long) operand << 32) | opcode;
  }

  private static long encodeJump(int comparedValue, int skipCountIfEqual, int skipCountOtherwise) {
    return encodeStatement(
        BPF_JMP_JEQ_K | (skipCountIfEqual << 16) | (skipCountOtherwise << 24), comparedValue);
  }
}
