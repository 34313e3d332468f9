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

// VISIT_LINES executes ACCESS with AX pointing to each cache line of the regions.
#define VISIT_LINES(ACCESS, nextRegion, nextLine) \
	MOVQ CX, SI    \
nextRegion:        \
	MOVQ (SI), AX  \
	MOVQ 8(SI), BX \
	ADDQ AX, BX    \
	ANDQ $-64, AX  \
nextLine:          \
	ACCESS         \
	ADDQ $64, AX   \
	CMPQ AX, BX    \
	JB   nextLine  \
	ADDQ $16, SI   \
	CMPQ SI, DI    \
	JB   nextRegion

#define READ_LINE MOVBLZX (AX), DX

// func loadRegions(regions []Region)
TEXT ·loadRegions(SB), NOSPLIT, $0-24
	MOVQ regions_base+0(FP), CX
	MOVQ regions_len+8(FP), DI
	SHLQ $4, DI
	ADDQ CX, DI
	VISIT_LINES(PREFETCHT0 (AX), prefetchRegion, prefetchLine)
	VISIT_LINES(READ_LINE, readRegion, readLine)
	RET
