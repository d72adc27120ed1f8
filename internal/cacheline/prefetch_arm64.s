#include "textflag.h"

// func prefetch(p unsafe.Pointer, offset, bytes int)
TEXT ·prefetch(SB), NOSPLIT, $0-24
	MOVD p+0(FP), R0
	MOVD offset+8(FP), R1
	ADD  R1, R0
	MOVD bytes+16(FP), R1
	ADD  R0, R1
	AND  $-64, R0
next:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  next
	RET
