#include "go_asm.h"
#include "textflag.h"

// This sets a bit of AX for each of the 8 levels at an address that equals those of X7.
#define PRESENT(address) \
	VMOVQ     address, X0; \
	VPCMPEQB  X7, X0, X0; \
	VPMOVMSKB X0, AX; \
	MOVBLZX   AX, AX

// This appends the values at an address that a mask names. DX counts them.
#define COMPACT(address, mask, width) \
	VPMOVSXBD (R10)(mask*8), Y0; \
	VPERMD    address, Y0, Y0; \
	VMOVDQU   Y0, (DI)(DX*width); \
	POPCNTL   mask, mask; \
	ADDQ      mask, DX

// func compactAVX2(dst, src *byte, levels []byte, top byte, width int, table *[256]lanes) (n int)
TEXT ·compactAVX2(SB), NOSPLIT, $0-72
	MOVQ         dst+0(FP), DI
	MOVQ         src+8(FP), SI
	MOVQ         levels_base+16(FP), R8
	MOVQ         levels_len+24(FP), R9
	MOVQ         table+56(FP), R10
	VPBROADCASTB top+40(FP), X7
	ADDQ         R8, R9
	XORL         DX, DX
	CMPQ         width+48(FP), $8
	JEQ          wide

narrow:
	PRESENT((R8))
	COMPACT((SI), AX, 4)
	ADDQ $32, SI
	ADDQ $8, R8
	CMPQ R8, R9
	JB   narrow
	JMP  done

wide:
	PRESENT((R8))
	MOVL AX, BX
	ANDL $15, AX
	SHRL $4, BX
	COMPACT((SI), AX, 8)
	COMPACT(32(SI), BX, 8)
	ADDQ $64, SI
	ADDQ $8, R8
	CMPQ R8, R9
	JB   wide

done:
	MOVQ DX, n+64(FP)
	VZEROUPPER
	RET

// This fills the register's worth of slots before CX from the values before DX, and from Y6.
#define SPREAD(mask, width) \
	VPMOVSXBD (R10)(mask*8), Y0; \
	VPERMD    -32(DI)(DX*width), Y0, Y1; \
	VBLENDVPS Y0, Y6, Y1, Y1; \
	VMOVDQU   Y1, -32(DI)(CX*width); \
	POPCNTL   mask, mask; \
	SUBQ      mask, DX; \
	SUBQ      $(32/width), CX

// func spreadAVX2(values *byte, levels []byte, top byte, present int, null uint64, width int, table *[256]lanes) (left, presentLeft int)
TEXT ·spreadAVX2(SB), NOSPLIT, $0-88
	MOVQ         values+0(FP), DI
	MOVQ         levels_base+8(FP), R8
	MOVQ         levels_len+16(FP), CX
	MOVQ         present+40(FP), DX
	MOVQ         table+64(FP), R10
	VPBROADCASTB top+32(FP), X7
	VPBROADCASTQ null+48(FP), Y6
	MOVQ         width+56(FP), R9

loop:
	CMPQ DX, $8
	JL   done
	CMPQ DX, CX
	JGE  done
	PRESENT(-8(R8)(CX*1))
	CMPQ R9, $8
	JEQ  wide
	SPREAD(AX, 4)
	JMP  loop

wide:
	MOVL AX, BX
	ANDL $15, AX
	SHRL $4, BX
	SPREAD(BX, 8)
	SPREAD(AX, 8)
	JMP  loop

done:
	MOVQ CX, left+72(FP)
	MOVQ DX, presentLeft+80(FP)
	VZEROUPPER
	RET

// func recordsAVX2(dst *int32, values []int32, highest int32, table *[256]lanes) (n int, highestAfter int32)
TEXT ·recordsAVX2(SB), NOSPLIT, $0-60
	MOVQ         dst+0(FP), DI
	MOVQ         values_base+8(FP), SI
	MOVQ         values_len+16(FP), R9
	MOVQ         table+40(FP), R10
	MOVL         highest+32(FP), AX
	VMOVD        AX, X7
	VPBROADCASTD X7, Y7               // the highest so far
	MOVQ         $0x0605040302010000, AX
	VMOVQ        AX, X6
	VPMOVZXBD    X6, Y6               // the lane before each
	VPCMPEQD     Y5, Y5, Y5           // the last lane
	LEAQ         (SI)(R9*4), R9
	XORL         DX, DX

loop:
	// Y2 = for each lane, the highest value up to it
	VMOVDQU    (SI), Y1
	VPSLLDQ    $4, Y1, Y2
	VPMAXSD    Y1, Y2, Y2
	VPSLLDQ    $8, Y2, Y3
	VPMAXSD    Y3, Y2, Y2
	VPSHUFD    $0xff, Y2, Y3
	VPERM2I128 $0x08, Y3, Y3, Y3
	VPMAXSD    Y3, Y2, Y2

	// Y3 = the highest before it
	VPERMD    Y2, Y6, Y3
	VPBLENDD  $1, Y7, Y3, Y3
	VPMAXSD   Y7, Y3, Y3
	VPERMD    Y2, Y5, Y2
	VPMAXSD   Y2, Y7, Y7
	VPCMPGTD  Y3, Y1, Y3
	VMOVMSKPS Y3, AX
	COMPACT(Y1, AX, 4)
	ADDQ      $32, SI
	CMPQ      SI, R9
	JB        loop

	MOVQ  DX, n+48(FP)
	VMOVD X7, AX
	MOVL  AX, highestAfter+56(FP)
	VZEROUPPER
	RET

// This makes out the place of the first byte in which the head a is above b, or 32. Their top bits are flipped.
#define FIRST_ABOVE(a, b, out) \
	VPCMPGTB  b, a, Y1; \
	VPMOVMSKB Y1, out; \
	TZCNTL    out, out

// func notBetweenAVX2(dst []int32, data []byte, offsets *int, heads *[2][headBytes]byte) (done, n int)
TEXT ·notBetweenAVX2(SB), NOSPLIT, $0-80
	MOVQ         dst_base+0(FP), DI
	MOVQ         dst_len+8(FP), R9
	MOVQ         data_base+24(FP), SI
	MOVQ         data_len+32(FP), R10
	MOVQ         offsets+48(FP), R8
	MOVQ         heads+56(FP), AX
	MOVL         $0x80, BX
	VMOVD        BX, X7
	VPBROADCASTB X7, Y7
	VPXOR        (AX), Y7, Y5
	VPXOR        const_headBytes(AX), Y7, Y6
	SUBQ         $const_headBytes, R10
	XORL         CX, CX
	XORL         DX, DX

loop:
	CMPQ  CX, R9
	JGE   done
	MOVQ  (R8)(CX*8), AX
	CMPQ  AX, R10
	JA    done
	VPXOR (SI)(AX*1), Y7, Y0
	MOVQ  8(R8)(CX*8), R11
	SUBQ  AX, R11
	FIRST_ABOVE(Y0, Y5, AX)
	FIRST_ABOVE(Y5, Y0, BX)
	FIRST_ABOVE(Y6, Y0, R12)
	FIRST_ABOVE(Y0, Y6, R13)

	// It is between them if all four differences are negative.
	MOVL CX, (DI)(DX*4)
	MOVL AX, R14
	MOVL R12, R15
	SUBQ BX, AX
	SUBQ R13, R12
	SUBQ R11, R14
	SUBQ R11, R15
	ANDQ R12, AX
	ANDQ R15, R14
	ANDQ R14, AX
	SARQ $63, AX
	LEAQ 1(DX)(AX*1), DX
	INCQ CX
	JMP  loop

done:
	MOVQ CX, done+64(FP)
	MOVQ DX, n+72(FP)
	VZEROUPPER
	RET
