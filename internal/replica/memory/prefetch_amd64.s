#include "textflag.h"

// func prefetchLines(address unsafe.Pointer, byteCount uintptr)
TEXT ·prefetchLines(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ byteCount+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         next
	RET

// func prefetchRegions(regions []Region)
TEXT ·prefetchRegions(SB), NOSPLIT, $0-24
	MOVQ regions_base+0(FP), SI
	MOVQ regions_len+8(FP), DI
	SHLQ $4, DI
	ADDQ SI, DI
	MOVQ SI, CX

firstLine:
	MOVQ       (CX), AX
	PREFETCHT0 (AX)
	ADDQ       $16, CX
	CMPQ       CX, DI
	JB         firstLine

nextRegion:
	MOVQ (SI), AX
	MOVQ 8(SI), BX
	ADDQ AX, BX
	ANDQ $-64, AX
	JMP  advance

nextLine:
	PREFETCHT0 (AX)

advance:
	ADDQ $64, AX
	CMPQ AX, BX
	JB   nextLine
	ADDQ $16, SI
	CMPQ SI, DI
	JB   nextRegion
	RET
