#include "go_asm.h"
#include "textflag.h"

// All have the bytes that they write in R8, up to DI, and those that they read in R9.
// No string may end past R10 in the first or R11 in the second. CX counts the strings.
#define LOAD_BUFFERS(from, size) \
	MOVQ dst_base+0(FP), R8; \
	MOVQ dst_len+8(FP), DI; \
	MOVQ dst_cap+16(FP), R10; \
	MOVQ from, R9; \
	MOVQ size, R11; \
	XORL CX, CX; \
	SUBQ $const_stringStep, R10; \
	JB   done; \
	SUBQ $const_stringStep, R11; \
	JB   done

#define STEP(from, to) \
	VMOVDQU (R9)(from*1), Y0; \
	VMOVDQU 32(R9)(from*1), Y1; \
	VMOVDQU Y0, (R8)(to*1); \
	VMOVDQU Y1, 32(R8)(to*1)

// This copies the bytes from AX up to SI, to those from BX up to DX. It goes to done if either range does not fit.
#define COPY \
	CMPQ SI, R11; \
	JA   done; \
	CMPQ AX, SI; \
	JA   done; \
	CMPQ DX, R10; \
	JA   done; \
step: \
	STEP(AX, BX); \
	ADDQ $const_stringStep, AX; \
	ADDQ $const_stringStep, BX; \
	CMPQ AX, SI; \
	JB   step

// func gatherStringsAVX2(dst []byte, ends []int, data []byte, offsets []int, slots []int32, prefetching int) (done, at int)
TEXT ·gatherStringsAVX2(SB), NOSPLIT, $0-144
	LOAD_BUFFERS(data_base+48(FP), data_len+56(FP))
	MOVQ ends_base+24(FP), R12
	MOVQ offsets_base+72(FP), R13
	MOVQ offsets_len+80(FP), R14
	MOVQ slots_base+96(FP), R15
	DECQ R14
	JMP  test

loop:
	CMPQ       CX, prefetching+120(FP)
	JGE        gather
	MOVLQSX    (2*const_stringsAhead*4)(R15)(CX*4), BX
	PREFETCHT0 (R13)(BX*8)
	MOVLQSX    (const_stringsAhead*4)(R15)(CX*4), BX
	CMPQ       BX, R14
	JAE        gather
	MOVQ       (R13)(BX*8), AX
	PREFETCHT0 (R9)(AX*1)
	PREFETCHT0 (const_stringStep-1)(R9)(AX*1)

gather:
	MOVLQSX (R15)(CX*4), BX
	CMPQ    BX, R14
	JAE     done
	MOVQ    (R13)(BX*8), AX
	MOVQ    8(R13)(BX*8), SI
	MOVQ    SI, DX
	SUBQ    AX, DX
	ADDQ    DI, DX
	MOVQ    DI, BX
	COPY
	MOVQ    DX, DI
	MOVQ    DX, (R12)(CX*8)
	INCQ    CX

test:
	CMPQ CX, slots_len+104(FP)
	JB   loop

done:
	MOVQ CX, done+128(FP)
	MOVQ DI, at+136(FP)
	VZEROUPPER
	RET

// func appendPrefixedAVX2(dst, data []byte, offsets []int) (done, at int)
TEXT ·appendPrefixedAVX2(SB), NOSPLIT, $0-88
	LOAD_BUFFERS(data_base+24(FP), data_len+32(FP))
	MOVQ offsets_base+48(FP), R13
	MOVQ offsets_len+56(FP), R14
	DECQ R14
	JMP  test

loop:
	MOVQ (R13)(CX*8), AX
	MOVQ 8(R13)(CX*8), SI
	MOVQ SI, R12
	SUBQ AX, R12
	LEAQ const_lengthBytes(DI), BX
	LEAQ (BX)(R12*1), DX
	COPY
	MOVL R12, (R8)(DI*1)
	MOVQ DX, DI
	INCQ CX

test:
	CMPQ CX, R14
	JL   loop

done:
	MOVQ CX, done+72(FP)
	MOVQ DI, at+80(FP)
	VZEROUPPER
	RET

// func appendUnprefixedAVX2(dst []byte, ends []int, src []byte) (done, at, taken int)
TEXT ·appendUnprefixedAVX2(SB), NOSPLIT, $0-96
	XORL R13, R13 // taken
	LOAD_BUFFERS(src_base+48(FP), src_len+56(FP))
	MOVQ ends_base+24(FP), R12
	MOVQ ends_len+32(FP), R14
	JMP  test

loop:
	MOVL (R9)(R13*1), DX
	LEAQ const_lengthBytes(R13), AX
	LEAQ (AX)(DX*1), SI
	ADDQ DI, DX
	MOVQ DI, BX
	COPY
	MOVQ SI, R13
	MOVQ DX, DI
	MOVQ DX, (R12)(CX*8)
	INCQ CX

test:
	CMPQ CX, R14
	JB   loop

done:
	MOVQ CX, done+72(FP)
	MOVQ DI, at+80(FP)
	MOVQ R13, taken+88(FP)
	VZEROUPPER
	RET
