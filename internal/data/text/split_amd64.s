#include "textflag.h"

// func findEndsAVX2(cells *extent, text *byte, at, to, from int32, one, other byte) (n int, next int32)
TEXT ·findEndsAVX2(SB), NOSPLIT, $0-44
	MOVQ         cells+0(FP), DI
	MOVQ         text+8(FP), SI
	MOVL         at+16(FP), R8
	MOVL         to+20(FP), R9
	MOVL         from+24(FP), R10
	VPBROADCASTB one+28(FP), Y0
	VPBROADCASTB other+29(FP), Y1

block:
	VMOVDQU   (SI)(R8*1), Y2
	VMOVDQU   32(SI)(R8*1), Y4
	VPCMPEQB  Y2, Y0, Y3
	VPCMPEQB  Y2, Y1, Y2
	VPOR      Y2, Y3, Y2
	VPCMPEQB  Y4, Y0, Y5
	VPCMPEQB  Y4, Y1, Y4
	VPOR      Y4, Y5, Y4
	VPMOVMSKB Y2, AX
	VPMOVMSKB Y4, BX
	SHLQ      $32, BX
	ORQ       BX, AX

	// Only the bytes that are left count.
	MOVL    R9, CX
	SUBL    R8, CX
	MOVL    $64, BX
	CMPL    CX, BX
	CMOVLGT BX, CX
	BZHIQ   CX, AX, AX
	JZ      next

cell:
	TZCNTQ AX, BX
	ADDL   R8, BX
	MOVL   R10, (DI)
	MOVL   BX, 4(DI)
	LEAL   1(BX), R10
	ADDQ   $8, DI
	BLSRQ  AX, AX
	JNZ    cell

next:
	ADDL $64, R8
	CMPL R8, R9
	JLT  block
	VZEROUPPER
	SUBQ cells+0(FP), DI
	SHRQ $3, DI
	MOVQ DI, n+32(FP)
	MOVL R10, next+40(FP)
	RET
