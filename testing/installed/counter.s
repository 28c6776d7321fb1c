# The boot sector of a virtual machine that sells. For each byte on its serial port it adds 1 to a count,
# writes that to the disk's second sector, and then answers with its two bytes.
    .code16
    .set LOADED, 0x7c00
    .set COUNT, 0x7e00
    .set SERIAL, 0x3f8
start:
    xor %ax, %ax
    mov %ax, %ds
    sti
    mov $0x4200, %ax            # Read.
    call disk
wait:
    hlt                         # Until the timer's next tick.
    mov $SERIAL + 5, %dx
    in %dx, %al
    test $1, %al
    jz wait
    mov $SERIAL, %dx
    in %dx, %al
    incw COUNT
    mov $0x4300, %ax            # Write.
    call disk
    mov $SERIAL, %dx
    mov COUNT, %al
    out %al, %dx
    mov COUNT + 1, %al
    out %al, %dx
    jmp wait
disk:
    mov $request - start + LOADED, %si
    mov $0x80, %dl
    int $0x13
    jc failed
    ret
failed:
    hlt
    jmp failed
request:
    .word 16, 1, COUNT, 0
    .quad 1
    .org 510
    .word 0xaa55
