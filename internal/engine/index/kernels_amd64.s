// Each has a twin in kernels.go, which says what it does.
#include "textflag.h"

// HOME turns the low half of a hash into the offset of its bucket.
#define HOME(r) \
	IMULQ R9, r; \
	SHRQ  $32, r; \
	SHLQ  $5, r

TEXT ·guess(SB), NOSPLIT, $0-120
	MOVQ found_base+0(FP), DI
	MOVQ hashes_base+24(FP), SI
	MOVQ next_base+48(FP), R10
	MOVQ buckets_base+72(FP), R8
	MOVQ buckets_len+80(FP), R9
	MOVQ $0x010101010101, R11
	MOVQ $0x808080808080, R12
	MOVQ held_base+96(FP), R15
	XORQ R13, R13

loop:
	MOVL       (R10)(R13*8), BX
	HOME(BX)
	PREFETCHT0 (R8)(BX*1)
	MOVL       (SI)(R13*8), BX
	HOME(BX)
	ADDQ       R8, BX
	MOVQ       (BX), CX            // the tags
	MOVBLZX    4(SI)(R13*8), DX
	CMPL       DX, $1
	ADCL       $0, DX              // the hash's
	IMULQ      R11, DX
	XORQ       CX, DX
	MOVQ       DX, AX
	SUBQ       R11, DX
	NOTQ       AX
	ANDQ       AX, DX
	ANDQ       R12, DX             // the matches
	MOVQ       DX, AX
	BTSQ       $47, AX
	TZCNTQ     AX, AX              // which an older processor takes for BSF
	SHRL       $3, AX
	MOVL       8(BX)(AX*4), BX
	MOVBLZX    5(SI)(R13*8), AX
	ANDL       $15, AX
	ADDL       $48, AX
	BTQ        AX, CX
	MOVL       $-1, AX
	SBBL       $0, AX              // None or doubtful
	TESTQ      DX, DX
	CMOVLEQ    AX, BX
	MOVL       BX, (DI)(R13*4)
	MOVLQSX    BX, BX
	PREFETCHT0 (R15)(BX*8)
	INCQ       R13
	CMPQ       R13, found_len+8(FP)
	JB         loop
	RET

TEXT ·confirm(SB), NOSPLIT, $0-72
	MOVQ found_base+0(FP), DI
	MOVQ found_len+8(FP), R9
	MOVQ hashes_base+24(FP), SI
	MOVQ held_base+48(FP), R8
	MOVL $-2, R10
	XORQ R11, R11
	XORQ CX, CX

loop:
	MOVL    (DI)(CX*4), AX
	MOVL    AX, BX
	MOVL    R10, DX
	TESTL   AX, AX
	CMOVLMI R11, BX
	CMOVLMI AX, DX
	MOVQ    (R8)(BX*8), BX
	CMPQ    BX, (SI)(CX*8)
	CMOVLNE DX, AX
	MOVL    AX, (DI)(CX*4)
	INCQ    CX
	CMPQ    CX, R9
	JB      loop
	RET

TEXT ·unsettled(SB), NOSPLIT, $0-72
	MOVQ rest+0(FP), R8
	MOVQ found_base+8(FP), DI
	MOVQ found_len+16(FP), R9
	MOVQ nulls_base+32(FP), SI
	MOVL least+56(FP), R10
	XORQ R11, R11
	XORQ CX, CX

loop:
	MOVL    (DI)(CX*4), AX
	MOVBLZX (SI)(CX*1), BX
	NEGL    BX
	MOVL    AX, DX
	SARL    $31, DX
	ORL     AX, DX
	ORL     BX, DX
	MOVL    DX, (DI)(CX*4)
	MOVB    CX, (R8)(R11*1)
	SUBL    R10, AX
	NOTL    BX
	ANDL    BX, AX
	SHRL    $31, AX
	ADDQ    AX, R11
	INCQ    CX
	CMPQ    CX, R9
	JB      loop
	MOVQ    R11, left+64(FP)
	RET
