#include "textflag.h"

// func prefetch(p unsafe.Pointer, offset, bytes int)
TEXT ·prefetch(SB), NOSPLIT, $0-24
	MOVQ p+0(FP), AX
	ADDQ offset+8(FP), AX
	MOVQ bytes+16(FP), CX
	ADDQ AX, CX
	ANDQ $-64, AX
next:
	PREFETCHT0 (AX)
	ADDQ $64, AX
	CMPQ AX, CX
	JCS  next
	RET
