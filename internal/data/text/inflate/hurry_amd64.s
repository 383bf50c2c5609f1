#include "go_asm.h"
#include "textflag.h"

// AX has the next bits of the input. The low byte of BX says how many count, and its other bytes mean nothing.
// SI is the input after those, and DI the output. DX is the entry for AX.

// REFILL makes at least 56 bits count. All 64 are right.
#define REFILL \
	SHLXQ   BX, (SI), R13 \
	ORQ     R13, AX       \
	MOVBLZX BX, R13       \
	SHRL    $3, R13       \
	ADDQ    $7, SI        \
	SUBQ    R13, SI       \
	ORL     $56, BX

#define LOOK_UP \
	MOVL AX, DX                          \
	ANDL $((1<<const_symbolBits)-1), DX \
	MOVL (R11)(DX*4), DX

#define LITERAL \
	SHRXQ DX, AX, AX \
	SUBL  DX, BX     \
	SHRL  $16, DX    \
	MOVB  DX, (DI)   \
	INCQ  DI

// SECOND follows an entry to its second table.
#define SECOND(table, indexBits, word, e) \
	MOVL  e, R13          \
	SHRL  $8, R13         \
	ANDL  $15, R13        \
	RORXQ $indexBits, word, R14 \
	BZHIQ R13, R14, R14   \
	SHRL  $16, e          \
	ADDL  R14, e          \
	MOVL  (table)(e*4), e

// func hurryBMI2(out []byte, at int, in []byte, bit int, symbols *[symbolEntries]entry, distances *[distanceEntries]entry) (atAfter, bitAfter int)
TEXT ·hurryBMI2(SB), NOSPLIT, $16-96
	MOVQ out_base+0(FP), R10
	MOVQ out_len+8(FP), R9
	ADDQ R10, R9
	MOVQ R9, outEnd-8(SP)
	MOVQ at+24(FP), DI
	ADDQ R10, DI
	MOVQ in_base+32(FP), SI
	MOVQ in_len+40(FP), R8
	ADDQ SI, R8
	MOVQ R8, inEnd-16(SP)
	MOVQ symbols+64(FP), R11
	MOVQ distances+72(FP), R12

	MOVQ    bit+56(FP), CX
	MOVQ    CX, R13
	SHRQ    $3, R13
	ADDQ    R13, SI
	ANDL    $7, CX
	MOVBLZX (SI), AX
	INCQ    SI
	SHRXQ   CX, AX, AX
	MOVL    $8, BX
	SUBL    CX, BX
	REFILL
	LOOK_UP

	PCALIGN $32
turn:
	CMPQ  DI, outEnd-8(SP)
	JAE   done
	CMPQ  SI, inEnd-16(SP)
	JAE   done
	TESTL $const_literal, DX
	JZ    other
	LITERAL
	LOOK_UP
	TESTL $const_literal, DX
	JZ    refillOther
	LITERAL
	LOOK_UP
	TESTL $const_literal, DX
	JZ    refillOther
	LITERAL
	LOOK_UP
	REFILL
	JMP   turn

refillOther:
	REFILL

other:
	TESTL $const_special, DX
	JNZ   specialSymbol

match:
	// R8 is the input after the length, and CX the entry for that. Nothing is consumed until the distance is known to be valid.
	SHRXQ   DX, AX, R8
	MOVBLZX R8, CX
	MOVL    (R12)(CX*4), CX
	TESTL   $const_pointer, CX
	JNZ     longDistance

numbers:
	// R9 is the distance and R14 the length. Neither entry has a flag, so a shift by its second byte is one by its code.
	BZHIQ CX, R8, R9
	RORXL $8, CX, R13
	SHRXQ R13, R9, R9
	MOVL  CX, R13
	SHRL  $16, R13
	ADDQ  R13, R9
	JZ    done
	MOVQ  DI, R13
	SUBQ  R9, R13
	CMPQ  R13, R10
	JLT   done
	BZHIQ DX, AX, R14
	SHRXQ CX, R8, AX
	MOVQ  R13, R8
	SUBL  DX, BX
	SUBL  CX, BX
	RORXL $8, DX, R13
	SHRXQ R13, R14, R14
	SHRL  $16, DX
	ADDQ  DX, R14
	LOOK_UP
	REFILL

	// R8 is now where the match begins, and R14 where its copy ends.
	ADDQ    DI, R14
	VMOVDQU (R8), X0
	CMPQ    R9, $16
	JB      repeat
	VMOVDQU X0, (DI)
	VMOVDQU 16(R8), X0
	VMOVDQU X0, 16(DI)
	ADDQ    $32, DI
	CMPQ    DI, R14
	JB      longMatch
	MOVQ    R14, DI
	JMP     turn

longMatch:
	ADDQ    $32, R8
	VMOVDQU (R8), X0
	VMOVDQU X0, (DI)
	VMOVDQU 16(R8), X0
	VMOVDQU X0, 16(DI)
	ADDQ    $32, DI
	CMPQ    DI, R14
	JB      longMatch
	MOVQ    R14, DI
	JMP     turn

repeat:
	LEAQ    ·patterns(SB), R8
	SHLQ    $5, R9
	VPSHUFB (R8)(R9*1), X0, X0
	MOVBLZX 16(R8)(R9*1), R9

repeatMore:
	VMOVDQU X0, (DI)
	VMOVDQU X0, (DI)(R9*1)
	LEAQ    (DI)(R9*2), DI
	CMPQ    DI, R14
	JB      repeatMore
	MOVQ    R14, DI
	JMP     turn

longDistance:
	SECOND(R12, const_distanceBits, R8, CX)
	JMP numbers

specialSymbol:
	TESTL $const_pointer, DX
	JZ    done
	SECOND(R11, const_symbolBits, AX, DX)
	TESTL $const_special, DX
	JNZ   done
	TESTL $const_literal, DX
	JZ    match
	LITERAL
	LOOK_UP
	REFILL
	JMP   turn

done:
	SUBQ    R10, DI
	MOVQ    DI, atAfter+80(FP)
	SUBQ    in_base+32(FP), SI
	SHLQ    $3, SI
	MOVBLZX BX, BX
	SUBQ    BX, SI
	MOVQ    SI, bitAfter+88(FP)
	RET
