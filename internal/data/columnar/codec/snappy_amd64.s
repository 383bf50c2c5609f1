#include "go_asm.h"
#include "textflag.h"

// func snappyAVX2(dst, src []byte, d, s int) (dAfter, sAfter int)
TEXT ·snappyAVX2(SB), NOSPLIT, $0-80
	MOVQ    dst_base+0(FP), R8
	MOVQ    dst_len+8(FP), R10
	MOVQ    src_base+24(FP), R9
	MOVQ    src_len+32(FP), R11
	MOVQ    d+48(FP), DI
	MOVQ    s+56(FP), SI
	SUBQ    $const_snappyMargin, R10
	SUBQ    $const_snappyMargin, R11
	ADDQ    R9, SI
	ADDQ    R9, R11
	LEAQ    ·snappyElements(SB), R12
	LEAQ    ·snappyPatterns(SB), R15
	MOVBLZX (SI), AX

loop:
	// AX = the tag at SI, CX = size, BX = offset, R13 = packed
	CMPQ    SI, R11
	JGE     done
	CMPQ    DI, R10
	JGE     done
	MOVBLZX snappyElement_packed(R12)(AX*8), R13
	MOVBLZX snappyElement_size(R12)(AX*8), CX
	MOVL    1(SI), BX
	ANDL    snappyElement_mask(R12)(AX*8), BX
	ORW     snappyElement_high(R12)(AX*8), BX
	MOVQ    DI, DX
	SUBQ    BX, DX
	JB      done                                  // It begins before the page.
	ADDQ    R8, DX
	LEAL    -1(CX), R14                           // which is huge for a long literal
	CMPL    BX, R14
	JBE     overlaps

	// DX = where the bytes come from
	LEAQ    1(SI), BX
	TESTB   $3, AX
	CMOVQEQ BX, DX
	MOVBLZX (SI)(R13*1), AX
	ADDQ    R13, SI
	VMOVDQU (DX), Y0
	CMPL    CX, $32
	JA      long
	VMOVDQU Y0, (R8)(DI*1)
	ADDQ    CX, DI
	JMP     loop

long:
	VMOVDQU 32(DX), Y1

both:
	VMOVDQU Y0, (R8)(DI*1)
	VMOVDQU Y1, 32(R8)(DI*1)
	ADDQ    CX, DI
	JMP     loop

overlaps:
	TESTL   BX, BX
	JZ      done                                  // A long literal has no offset either.
	MOVBLZX (SI)(R13*1), AX
	ADDQ    R13, SI
	CMPL    BX, $16
	JAE     steps
	SHLL    $6, BX
	VBROADCASTI128 (DX), Y1
	VPSHUFB (R15)(BX*1), Y1, Y0
	VPSHUFB 32(R15)(BX*1), Y1, Y1
	JMP     both

steps:
	XORL BX, BX
	LEAQ (R8)(DI*1), R13
	ADDQ CX, DI

step:
	VMOVDQU (DX)(BX*1), X0
	VMOVDQU X0, (R13)(BX*1)
	ADDL    $16, BX
	CMPL    BX, CX
	JB      step
	JMP     loop

done:
	SUBQ R9, SI
	MOVQ DI, dAfter+64(FP)
	MOVQ SI, sAfter+72(FP)
	VZEROUPPER
	RET

// func snappyPairs(dst, src []byte, d, s int) (dAfter, sAfter int)
TEXT ·snappyPairs(SB), NOSPLIT, $0-80
	MOVQ dst_base+0(FP), R8
	MOVQ dst_len+8(FP), R10
	MOVQ src_base+24(FP), R9
	MOVQ src_len+32(FP), R11
	MOVQ d+48(FP), DI
	MOVQ s+56(FP), SI
	SUBQ $const_snappyMargin, R10
	SUBQ $const_snappyMargin, R11
	ADDQ R9, SI
	ADDQ R9, R11
	LEAQ ·snappyElements(SB), R12
	LEAQ ·snappyLiterals(SB), R15

loop:
	CMPQ SI, R11
	JGE  done
	CMPQ DI, R10
	JGE  done

	// R13 = the literal's tag, which is 4 for each byte after its first. BX = the copy, and AX = its kind.
	MOVBLZX (SI), R13
	TESTB   $0xf3, R13
	JNZ     done
	LEAL    16(R13)(R13*1), CX
	SHRXQ   CX, (SI), BX
	MOVBLZX BX, CX
	MOVL    BX, AX
	ANDL    $3, AX
	CMPL    AX, $3
	JEQ     done                        // Its offset has not been read whole.
	VMOVD   (R15)(R13*1), X2
	SHRL    $2, R13

	// BX = the offset, and CX = the size of both. A second literal fails the tests, as it has its size for an offset.
	SHRL    $8, BX
	ANDL    snappyElement_mask(R12)(CX*8), BX
	ORW     snappyElement_high(R12)(CX*8), BX
	MOVBLZX snappyElement_size(R12)(CX*8), CX
	LEAL    1(CX)(R13*1), CX
	CMPL    CX, $16
	JA      done
	CMPL    BX, CX
	JB      done
	MOVQ    DI, DX
	SUBQ    BX, DX
	JB      done

	// The copy is taken to begin where the literal does, which then replaces its first bytes.
	VMOVDQU   (R8)(DX*1), X0
	VPBLENDVB X2, 1(SI), X0, X0
	VMOVDQU   X0, (R8)(DI*1)
	ADDQ      CX, DI
	LEAQ      3(SI)(R13*1), SI
	ADDQ      AX, SI
	JMP       loop

done:
	SUBQ R9, SI
	MOVQ DI, dAfter+64(FP)
	MOVQ SI, sAfter+72(FP)
	RET
